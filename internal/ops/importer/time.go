package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"polaris.example/grantd/internal/model"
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
	timePattern = regexp.MustCompile(
		`^(.+?)(?:(?:T|,? (?:AT )?)(\d\d?:\d\d(?::\d\d(?:[.,]\d+)?)?) ?([AP]M)?)?` +
			`(?: ?(Z|UTC|GMT)| ?(?:UTC|GMT)?([+-]\d\d(?::?\d\d)?)(?: (UTC))?)??$`,
	)
	// dateSeparators leaves a date as its three fields.
	dateSeparators = strings.NewReplacer("/", " ", "-", " ", ".", " ", ",", " ")
	// dateLayouts have one reading each.
	dateLayouts = []string{"2006 1 2", "20060102", "Jan 2 2006", "January 2 2006", "2 Jan 2006", "2 January 2006",
		"Mon 2 Jan 2006", "Mon Jan 2 2006", "Monday January 2 2006", "Monday 2 January 2006"}

	// unixTimePattern matches seconds and milliseconds of the years 2001 to 2286. A data frame appends ".0".
	unixTimePattern = regexp.MustCompile(`^([1-9]\d{9})(\d{3})?(?:\.0+)?$`)
	// serialNumberPattern matches a count of days, whose origin differs between spreadsheets.
	serialNumberPattern = regexp.MustCompile(`^\d{5}(?:[.,]\d+)?$`)
	// compactLayouts are the other readings of ten digits. One before minYear is too old to be meant.
	compactLayouts = []struct {
		layout  string
		minYear int
	}{{"2006010215", 2000}, {"0601021504", 2022}}

	errTimeSyntax = errors.New(
		"expected a date with a four-digit year, such as 2030-01-31T15:04:05Z or 31 Jan 2030 15:04 +01:00, or Unix seconds",
	)
)

// ParseTime accepts the spellings of a time that have one meaning, given the options in f.
func (f *Format) ParseTime(text string) (time.Time, error) {
	instant, _, err := f.parseTime(text)
	return instant, err
}

// parseTime accepts the spellings that have one meaning, given the options in f. A date alone means 00:00.
// impliedOrder is set if text can be read in only one order, such as 13/02/2030, and f has none.
func (f *Format) parseTime(text string) (_ time.Time, impliedOrder DateOrder, _ error) {
	if instant, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return instant, "", nil
	}
	if digits := unixTimePattern.FindStringSubmatch(text); digits != nil {
		instant, err := f.parseUnixTime(digits[1], digits[2])
		return instant, "", err
	}
	if serialNumberPattern.MatchString(text) {
		return time.Time{}, "", errors.New("expected a date, but this looks like a spreadsheet's serial number; format the column as dates")
	}
	parts := timePattern.FindStringSubmatch(strings.ToUpper(strings.Join(strings.Fields(text), " ")))
	if parts == nil {
		return time.Time{}, "", errTimeSyntax
	}
	dateText := parts[1]
	timeText := parts[2]
	meridiem := parts[3]
	utcName := parts[4]
	offset := parts[5]
	if timeText == "" {
		// The end of 2030-01-31 is not an offset.
		dateText, offset, utcName = dateText+offset, "", cmp.Or(utcName, parts[6])
	}
	date, impliedOrder, err := f.parseDate(strings.Join(strings.Fields(dateSeparators.Replace(dateText)), " "))
	if err != nil {
		return time.Time{}, "", err
	}
	sinceMidnight, err := parseTimeOfDay(timeText, meridiem)
	if err != nil {
		return time.Time{}, "", errTimeSyntax
	}
	instant, err := f.applyZone(date.Add(sinceMidnight), offset, utcName)
	return instant, impliedOrder, err
}

// parseUnixTime takes ten digits of seconds, and three or no digits of milliseconds.
func (f *Format) parseUnixTime(seconds, milliseconds string) (time.Time, error) {
	count, err := strconv.ParseInt(seconds+cmp.Or(milliseconds, "000"), 10, 64)
	instant := time.UnixMilli(count).UTC()
	if err != nil || f.HasUnixTimes || milliseconds != "" {
		return instant, err
	}
	const layout = "2006-01-02 15:04"
	for _, compact := range compactLayouts {
		if wallTime, err := time.Parse(compact.layout, seconds); err == nil && wallTime.Year() >= compact.minYear && wallTime.Year() < 2200 {
			return time.Time{}, fmt.Errorf("is %s, or %s UTC as Unix seconds; write it as the former, or give --unix-times",
				wallTime.Format(layout), instant.Format(layout))
		}
	}
	return instant, nil
}

// applyZone returns the instant of wallTime, which is given in UTC, in the zone that its text names or else in f.Location.
func (f *Format) applyZone(wallTime time.Time, offset, utcName string) (time.Time, error) {
	switch {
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
func (f *Format) parseDate(text string) (_ time.Time, impliedOrder DateOrder, _ error) {
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, "", nil
		}
	}
	dayFirst, dayFirstError := time.Parse("2 1 2006", text)
	monthFirst, monthFirstError := time.Parse("1 2 2006", text)
	switch {
	case dayFirstError != nil && monthFirstError != nil:
		return time.Time{}, "", errTimeSyntax
	case dayFirstError == nil && (f.DateOrder == DayFirst || dayFirst.Equal(monthFirst)):
		return dayFirst, "", nil
	case monthFirstError == nil && f.DateOrder == MonthFirst:
		return monthFirst, "", nil
	case f.DateOrder != "":
		return time.Time{}, "", fmt.Errorf("is not a date in the order %s", f.DateOrder)
	case monthFirstError != nil:
		return dayFirst, DayFirst, nil
	case dayFirstError != nil:
		return monthFirst, MonthFirst, nil
	default:
		return time.Time{}, "", fmt.Errorf("is %s or %s; give --date-order %s or %s",
			dayFirst.Format("2 January"), monthFirst.Format("2 January"), DayFirst, MonthFirst)
	}
}

// dateOrderExamples has the first value of a file that implies each order, with its line.
type dateOrderExamples map[DateOrder]string

// addRow returns an error once the file has both orders. No row is at fault then, so none can be skipped.
func (e dateOrderExamples) addRow(r *row) error {
	for c, order := range r.impliedOrders {
		if order != "" && e[order] == "" {
			e[order] = fmt.Sprintf("%s in line %d", model.Quote(r.values[c]), r.line)
		}
	}
	if len(e) < 2 {
		return nil
	}
	return fmt.Errorf("%s has the day first, but %s has the month first; give --date-order %s or %s to list the rows to correct",
		e[DayFirst], e[MonthFirst], DayFirst, MonthFirst)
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
