package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
)

// foundingDeadlineFileName is the key of HelmValues.FoundingDeadline in the chart's Secret.
const foundingDeadlineFileName = "founding-deadline"

// PreparePod fills outputDirectory with the files NAME.FILE of the chart's Secret and the private keys on the pod's volume.
// It returns ErrPodKeysMissing until StorePodKeys has stored the keys that the Secret identifies.
// Before the founding deadline, it gives a voter without a data directory the disk of a new cluster.
func PreparePod(name, secretDirectory, outputDirectory string, now time.Time) (isDiskCreated bool, _ error) {
	for _, fileName := range append([]string{configFileName}, certificateFileNames...) {
		content, err := os.ReadFile(filepath.Join(secretDirectory, name+"."+fileName))
		if err != nil {
			return false, err
		}
		if err := config.ReplaceFile(filepath.Join(outputDirectory, fileName), content, 0o600); err != nil {
			return false, err
		}
	}
	settings, err := config.Load(filepath.Join(outputDirectory, configFileName))
	if err != nil {
		return false, err
	}
	if err := copyPodKeys(name, secretDirectory, filepath.Dir(settings.DataDirectory), outputDirectory); err != nil {
		return false, err
	}
	deadlineText, err := os.ReadFile(filepath.Join(secretDirectory, foundingDeadlineFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var deadline time.Time
	if err := errors.Join(err, deadline.UnmarshalText(deadlineText)); err != nil {
		return false, fmt.Errorf("%s: %w", foundingDeadlineFileName, err)
	}
	if entry, _ := settings.FindNode(name); !entry.Voter || now.After(deadline) || checkAbsent(settings.DataDirectory) != nil {
		return false, nil
	}
	// The rename keeps an interrupted attempt from leaving a disk that opens as corrupt.
	staging := settings.DataDirectory + ".new"
	if err := os.RemoveAll(staging); err != nil {
		return false, err
	}
	if err := initializeDisk(staging, settings); err != nil {
		return false, err
	}
	return true, durable.RenameFile(staging, settings.DataDirectory)
}
