package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// DateOrder says how to read a date such as 01/02/2030.
type DateOrder string

// Values of DateOrder. The zero value refuses a date that has two readings.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
)

var (
	// timePattern splits upper-case text into a date, a time of day, AM or PM, and a zone.
	timePattern = regexp.MustCompile(`^(.+?)(?:(?:T|,? (?:AT )?)(\d\d?:\d\d(?::\d\d(?:[.,]\d+)?)?) ?([AP]M)?)?(?: ?(Z|UTC|GMT)| ?(?:UTC|GMT)?([+-]\d\d(?::?\d\d)?)(?: UTC)?)??$`)
	// dateSeparators leaves a date as its three fields.
	dateSeparators = strings.NewReplacer("/", " ", "-", " ", ".", " ", ",", " ")
	// dateLayouts have one reading each.
	dateLayouts = []string{"2006 1 2", "20060102", "Jan 2 2006", "January 2 2006", "2 Jan 2006", "2 January 2006",
		"Mon 2 Jan 2006", "Mon Jan 2 2006", "Monday January 2 2006", "Monday 2 January 2006"}

	errTimeSyntax = errors.New("expected a date with a four-digit year, such as 2030-01-31T15:04:05Z or 31 Jan 2030 15:04 +01:00, or Unix seconds")
)

// parseTime accepts the spellings that have one meaning, given the options in f. A date alone means 00:00.
func (f *Format) parseTime(text string) (time.Time, error) {
	if instant, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return instant, nil
	}
	// Ten digits are seconds, and thirteen milliseconds, of the years 2001 to 2286.
	if count, err := strconv.ParseInt(text, 10, 64); err == nil && len(text) == 10 {
		return time.Unix(count, 0), nil
	} else if err == nil && len(text) == 13 {
		return time.UnixMilli(count), nil
	}
	parts := timePattern.FindStringSubmatch(strings.ToUpper(strings.Join(strings.Fields(text), " ")))
	if parts == nil {
		return time.Time{}, errTimeSyntax
	}
	dateText, timeText, meridiem, utcName, offset := parts[1], parts[2], parts[3], parts[4], parts[5]
	if timeText == "" {
		// The end of 2030-01-31 is not an offset.
		dateText, offset = dateText+offset, ""
	}
	date, err := f.parseDate(strings.Join(strings.Fields(dateSeparators.Replace(dateText)), " "))
	if err != nil {
		return time.Time{}, err
	}
	sinceMidnight, err := parseTimeOfDay(timeText, meridiem)
	if err != nil {
		return time.Time{}, errTimeSyntax
	}
	switch wallTime := date.Add(sinceMidnight); {
	case offset != "":
		zone, err := time.Parse("-0700", (strings.ReplaceAll(offset, ":", "") + "00")[:5])
		if err != nil {
			return time.Time{}, errTimeSyntax
		}
		_, offsetSeconds := zone.Zone()
		return wallTime.Add(-time.Duration(offsetSeconds) * time.Second), nil
	case utcName != "":
		return wallTime, nil
	case f.Location == nil:
		return time.Time{}, errors.New("has no time zone; give --time-zone, such as UTC or Europe/Berlin")
	default:
		return resolveWallTime(wallTime, f.Location)
	}
}

// parseDate takes fields that are separated by single spaces, and returns midnight in UTC.
func (f *Format) parseDate(text string) (time.Time, error) {
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, nil
		}
	}
	dayFirst, dayFirstError := time.Parse("2 1 2006", text)
	monthFirst, monthFirstError := time.Parse("1 2 2006", text)
	switch {
	case dayFirstError != nil && monthFirstError != nil:
		return time.Time{}, errTimeSyntax
	case dayFirstError == nil && (f.DateOrder == DayFirst || f.DateOrder == "" && (monthFirstError != nil || dayFirst.Equal(monthFirst))):
		return dayFirst, nil
	case monthFirstError == nil && (f.DateOrder == MonthFirst || f.DateOrder == "" && dayFirstError != nil):
		return monthFirst, nil
	case f.DateOrder != "":
		return time.Time{}, fmt.Errorf("is not a date in the order %s", f.DateOrder)
	default:
		return time.Time{}, fmt.Errorf("is %s or %s; give --date-order %s or %s", dayFirst.Format("2 January"), monthFirst.Format("2 January"), DayFirst, MonthFirst)
	}
}

func parseTimeOfDay(text, meridiem string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	if strings.Count(text, ":") == 1 {
		text += ":00"
	}
	layout := time.TimeOnly
	if meridiem != "" {
		layout = "3:04:05PM"
	}
	parsed, err := time.Parse(layout, text+meridiem)
	return parsed.Sub(parsed.Truncate(24 * time.Hour)), err
}

// resolveWallTime returns the one instant at which clocks in location show what wallTime shows in UTC.
func resolveWallTime(wallTime time.Time, location *time.Location) (time.Time, error) {
	var result time.Time
	// The offsets a day earlier and a day later are those on either side of any transition.
	for _, dayCount := range []int{-1, 1} {
		_, offsetSeconds := wallTime.AddDate(0, 0, dayCount).In(location).Zone()
		candidate := wallTime.Add(-time.Duration(offsetSeconds) * time.Second)
		if _, actual := candidate.In(location).Zone(); actual != offsetSeconds {
			continue
		}
		if !result.IsZero() && !result.Equal(candidate) {
			return time.Time{}, fmt.Errorf("occurs twice in %s, because its clocks are set back; add an offset such as +01:00", location)
		}
		result = candidate
	}
	if result.IsZero() {
		return result, fmt.Errorf("does not occur in %s, because its clocks are set forward", location)
	}
	return result, nil
}
