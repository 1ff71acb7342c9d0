package model

// MaxConfirmerCount is the highest confirmer_count. The fault model has at most two faulty nodes, so a third confirmer would add nothing.
const MaxConfirmerCount = 2
