package tables

const SubjectTag = subjectTag

var NewGrantKey = newGrantKey
