package resources

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadDiskCapacity describes the file system of directory. As in df, reserved blocks count neither as used nor as available.
func ReadDiskCapacity(directory string) (Capacity, error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return Capacity{}, fmt.Errorf("get the size of the file system of %s: %w", directory, err)
	}
	blockBytes := uint64(fileSystem.Bsize)
	return Capacity{(fileSystem.Bavail + fileSystem.Blocks - fileSystem.Bfree) * blockBytes, fileSystem.Bavail * blockBytes}, nil
}
