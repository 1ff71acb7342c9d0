# Slewed ticks could raise a baseline above true time

- **Found by** a model that tested version 0.5.0, by reading the code.
- **Symptom.** In a test on trackers alone, with distant sites and a host clock that was slewed by 8%, the baseline's lower bound passed true time.
- **Cause.** The ticks advance that bound while a slow timebase holds it back. Their timer follows `CLOCK_MONOTONIC`, which a time daemon can speed up by a tenth.
- **Fix.** A tick counts as nine tenths of its period.
- **Test.** `TestSlewedTicksKeepTrueTimeInTheBaseline`, with a mutant.
