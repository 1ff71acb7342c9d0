package cluster

var FindNodeIndex = findNodeIndex
