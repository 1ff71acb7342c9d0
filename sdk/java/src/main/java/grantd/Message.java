package grantd;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import com.google.gson.TypeAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.Map;
import java.util.function.Function;

/**
 * The base of the API's messages. The getter of an unset message, enumeration, timestamp or duration returns null, and
 * so does that of an enumeration whose value is newer than this SDK. An unsigned integer over 2^63 is a negative long.
 */
public abstract class Message {
  static final Gson GSON = new GsonBuilder()
      .disableHtmlEscaping()
      .registerTypeAdapter(Instant.class, new StringAdapter<>(Instant::parse, Instant::toString).nullSafe())
      .registerTypeAdapter(Duration.class, new StringAdapter<>(text -> Duration.parse("PT" + text), Message::formatDuration).nullSafe())
      .registerTypeHierarchyAdapter(Date.class, newTimeSerializer((Date date) -> Instant.ofEpochMilli(date.getTime())))
      .registerTypeHierarchyAdapter(Calendar.class, newTimeSerializer(Calendar::toInstant))
      .registerTypeAdapter(OffsetDateTime.class, newTimeSerializer(OffsetDateTime::toInstant))
      .registerTypeAdapter(ZonedDateTime.class, newTimeSerializer(ZonedDateTime::toInstant))
      .create();

  protected Message() {}

  /** Returns the JSON form. */
  @Override
  public String toString() {
    return GSON.toJson(this);
  }

  @Override
  public boolean equals(Object other) {
    return other != null && getClass() == other.getClass() && toString().equals(other.toString());
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  /** Returns the JSON form of request. Its toString keeps the null values of a context, which Gson.toJson would omit. */
  static JsonObject convertRequest(Object request) {
    try {
      return request instanceof JsonObject ? (JsonObject) request : GSON.toJsonTree(request).getAsJsonObject();
    } catch (JsonParseException | IllegalArgumentException exception) {
      throw new RefusedException("INVALID_ARGUMENT", "INVALID_ARGUMENT", "a value has no JSON form: " + exception.getMessage());
    }
  }

  private static <T> JsonSerializer<T> newTimeSerializer(Function<T, Instant> getInstant) {
    return (time, type, context) -> new JsonPrimitive(getInstant.apply(time).toString());
  }

  static String formatDuration(Duration duration) {
    return BigDecimal.valueOf(duration.getSeconds()).add(BigDecimal.valueOf(duration.getNano(), 9)).toPlainString() + "s";
  }

  /** Converts a type whose JSON form is a string. */
  private static class StringAdapter<T> extends TypeAdapter<T> {
    private final Function<String, T> parse;
    private final Function<T, String> format;

    StringAdapter(Function<String, T> parse, Function<T, String> format) {
      this.parse = parse;
      this.format = format;
    }

    @Override
    public T read(JsonReader reader) throws IOException {
      return parse.apply(reader.nextString());
    }

    @Override
    public void write(JsonWriter writer, T value) throws IOException {
      writer.value(format.apply(value));
    }
  }

  /** Converts a check's context. Gson by itself would omit null values, and maps and lists of anonymous classes. */
  protected static final class ContextAdapter extends TypeAdapter<Object> {
    @Override
    public Object read(JsonReader reader) throws IOException {
      return GSON.getAdapter(Object.class).read(reader);
    }

    @Override
    public void write(JsonWriter writer, Object value) throws IOException {
      boolean wasSerializingNulls = writer.getSerializeNulls();
      writer.setSerializeNulls(true);
      if (value instanceof Map) {
        writer.beginObject();
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          write(writer.name(String.valueOf(entry.getKey())), entry.getValue());
        }
        writer.endObject();
      } else if (value instanceof Collection) {
        writer.beginArray();
        for (Object element : (Collection<?>) value) {
          write(writer, element);
        }
        writer.endArray();
      } else {
        GSON.getAdapter(Object.class).write(writer, value);
      }
      writer.setSerializeNulls(wasSerializingNulls);
    }
  }

  /** Converts a 64-bit integer. Those of requests are all unsigned. */
  protected static final class LongAdapter extends StringAdapter<Long> {
    LongAdapter() {
      super(text -> new BigInteger(text).longValue(), Long::toUnsignedString);
    }
  }
}
