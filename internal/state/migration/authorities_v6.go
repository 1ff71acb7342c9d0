package migration

// PromotionKeepsAuthorityRemovals keeps the voters that have removed an authority when a promotion raises the majority above their
// number. Without it, all voters then count as having removed the authority, so an unchanged CA file counts toward trusting it again.
var PromotionKeepsAuthorityRemovals = newRule(Format6, "PromotionKeepsAuthorityRemovals")
