package state

const DefaultReclaimBudget = defaultReclaimBudget
