package cli

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"polaris.example/grantd/internal/ops/importer"
)

// timeFormatFlags says how to read the ambiguous times of an input file.
type timeFormatFlags struct {
	timeZone, dateOrder string
	hasUnixTimes        bool
}

func addTimeFormatFlags(flags *pflag.FlagSet) *timeFormatFlags {
	f := &timeFormatFlags{}
	flags.StringVar(&f.timeZone, "time-zone", "", "the `zone` of times that name none, such as UTC or Europe/Berlin")
	flags.StringVar(&f.dateOrder, "date-order", "", "the `order` of a date such as 01/02/2030: dmy or mdy")
	flags.BoolVar(&f.hasUnixTimes, "unix-times", false, "read ten digits as Unix seconds even if they spell a date, as 2028020115 does")
	return f
}

func (f *timeFormatFlags) configureFormat(format *importer.Format) (err error) {
	format.DateOrder, format.HasUnixTimes = importer.DateOrder(f.dateOrder), f.hasUnixTimes
	if f.dateOrder != "" && format.DateOrder != importer.DayFirst && format.DateOrder != importer.MonthFirst {
		return fmt.Errorf("--date-order is %q, expected %q or %q", f.dateOrder, importer.DayFirst, importer.MonthFirst)
	}
	if f.timeZone != "" {
		// "Local" would give a row another meaning on another machine.
		if format.Location, err = time.LoadLocation(f.timeZone); err != nil || format.Location == time.Local {
			return fmt.Errorf("--time-zone is %q, expected a name such as UTC or Europe/Berlin", f.timeZone)
		}
	}
	return nil
}
