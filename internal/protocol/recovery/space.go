package recovery

// FreeSpaceAction is the OperatorAction of a replica whose disk has no space for an image.
const FreeSpaceAction = "Free space or grow the file system: the replica keeps its old data until the transfer is installed."
