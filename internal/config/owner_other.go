//go:build !unix

package config

import (
	"io/fs"
	"os"
)

// copyOwner does nothing, because a new file inherits the access rules of its directory.
func copyOwner(*os.File, fs.FileInfo) error { return nil }
