package tables

// RunTrial passes run a transaction that continues t, and whose changes are discarded.
// The trial's reads of the store see those changes. Its reads of the check index do not, because that cannot be rolled back.
func (t *Transaction) RunTrial(run func(trial *Transaction)) {
	trial := &Transaction{
		View: newView(t.database.reads, t.index.NewTrial(), new(*t.Summary)), workspace: newWorkspace(), database: t.database,
		writerStepCount: t.writerStepCount, lacksClock: t.lacksClock,
	}
	trial.uncommitted, trial.outerUncommitted = trial.values, t.uncommitted
	trial.attachWriters()
	run(trial)
	t.Meter.CountSteps(trial.Meter.GetStepCount())
	t.SetError(trial.err)
}
