package backup

import (
	"fmt"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/ops/objectstore"
)

// selectBackup returns the backup file of input. For a directory of Follow, it adds the archives that continue that file.
func (s *archiveSources) selectBackup(input Input) (objectstore.Location, error) {
	root, err := objectstore.ParseLocation(input.BackupPath)
	if err != nil {
		return root, err
	}
	information, err := root.Stat(".")
	if err != nil {
		return root, fmt.Errorf("backup %s: %w", root, err)
	} else if !information.IsDir() {
		return root, nil
	}
	numbers, err := listGenerations(root)
	if err != nil {
		return root, err
	}
	var endTime model.Time
	if input.End != nil {
		endTime = input.End.Time
	}
	// An upload stores a generation's log before its backup, so the entries after a backup can continue in later generations.
	var logs []objectstore.Location
	for _, number := range slices.Backward(numbers) {
		generation := root.Join(getGenerationName(number))
		logs = append(logs, generation)
		hasBackup, err := generation.HasFile(backupName)
		if err != nil {
			return root, err
		} else if !hasBackup {
			continue
		}
		if endTime != 0 {
			if stored, err := readManifest(generation); err != nil {
				return root, fmt.Errorf("read the manifest of %s: %w", generation, err)
			} else if model.NewTime(stored.Backup.TimeFloor) > endTime {
				logs = []objectstore.Location{generation} // The first entry after endTime is in no later generation.
				continue
			}
		}
		for _, log := range logs {
			s.addLog(log)
		}
		s.auditParents = append(s.auditParents, root)
		return generation.Join(backupName), nil
	}
	if endTime != 0 && len(numbers) > 0 {
		return root, fmt.Errorf("directory %s has no backup from before --until, which is %s", root, endTime)
	}
	return root, fmt.Errorf(
		`directory %s has no complete generation; expected a backup file, or the directory of "grantd backup follow"`,
		root,
	)
}
