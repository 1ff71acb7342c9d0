package tables

var NewGrantKey = newGrantKey
