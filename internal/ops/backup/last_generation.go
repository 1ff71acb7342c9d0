package backup

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"polaris.example/grantd/internal/base/durable"
)

// lastGenerationName is a file with the highest number that a generation of the directory has had.
// It distinguishes a generation that the directory has lost from one that another directory has uploaded.
const lastGenerationName = "last-generation"

// readLastGenerationNumber returns 0 if the file is absent or damaged.
func readLastGenerationNumber(directory string) int {
	content, _ := os.ReadFile(filepath.Join(directory, lastGenerationName))
	number, err := strconv.Atoi(string(content))
	if err != nil {
		return 0
	}
	return number
}

func writeLastGenerationNumber(directory string, number int) error {
	return durable.WriteFile(filepath.Join(directory, lastGenerationName), strings.NewReader(strconv.Itoa(number)))
}
