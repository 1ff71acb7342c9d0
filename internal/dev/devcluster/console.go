package devcluster

import (
	"crypto/rand"
	"os"
	"path/filepath"

	"polaris.example/grantd/internal/config"
)

const consoleKeyFileName = "console.key"

// createConsoleKey keeps an existing key, so that the console's URL survives a restart.
func createConsoleKey(directory string) error {
	path := filepath.Join(directory, consoleKeyFileName)
	if !isAbsent(path) {
		return nil
	}
	return os.WriteFile(path, []byte(rand.Text()), 0o600)
}

// GetConsoleURL returns the URL of a node's dev console. It contains the key, with which a browser can be any subject.
func (c *Cluster) GetConsoleURL(name string) (string, error) {
	node, err := c.FindNode(name)
	if err != nil {
		return "", err
	}
	key, err := os.ReadFile(filepath.Join(c.Directory, consoleKeyFileName))
	return "http://" + node.ConsoleAddress + config.DevConsoleKeyPath + "?key=" + string(key), err
}
