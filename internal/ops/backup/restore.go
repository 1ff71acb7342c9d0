package backup

import (
	"fmt"
	"path/filepath"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/storage"
)

// RestoreOptions configures Restore. Only ConfigPath may differ between the voters,
// and BackupPath if each restores its own offline backup.
type RestoreOptions struct {
	BackupPath, ConfigPath string
	// ClusterID is the ID of the new cluster. Disks and peers refuse any other, so
	// nothing that survives of the old cluster can join it.
	ClusterID string
	// AdminCertFile is the PEM file of the only certificate that the cluster accepts until AcceptGrants.
	AdminCertFile string
	// NodesFrom is NodesFromBackup, or the path of a file with the nodes of the new cluster.
	// If it is empty, the configuration and the backup must have the same voters.
	NodesFrom string
	// LastCorrectTime, if set, lowers a floor that wrong clocks have raised.
	LastCorrectTime time.Time
}

// RestoreReport describes a completed restore.
type RestoreReport struct {
	Backup Description `json:"backup"`
	// FloorLowered is true if the last correct time preceded the backup's floor.
	FloorLowered bool `json:"floor_lowered"`
	// EndedGrantCount counts the grants that lowering the floor revoked or deleted.
	EndedGrantCount int `json:"ended_grant_count"`
}

// Restore fills a voter's empty data directory from a backup, and then writes the
// new cluster ID and nodes into its configuration. Until that last step the replica refuses
// the disk as another cluster's, so an interrupted restore never serves.
func Restore(options RestoreOptions) (report RestoreReport, err error) {
	settings, err := config.Load(options.ConfigPath)
	if err != nil {
		return report, err
	}
	restore, err := options.newRestore(settings)
	if err != nil {
		return report, err
	}
	identity := storage.Identity{ClusterID: options.ClusterID, Node: settings.Node}
	err = useDisk(settings.DataDirectory, identity, false, func(disk *storage.Disk) (err error) {
		if report.Backup, err = loadBackup(disk, options.BackupPath); err != nil {
			return err
		}
		if err := options.checkBackup(report.Backup); err != nil {
			return err
		}
		if restore.Nodes, err = options.selectNodes(settings, disk.GetMachine().GetSummary().Nodes); err != nil {
			return err
		}
		// A voter that was down while the clocks ran ahead has no floor to lower.
		if report.FloorLowered = restore.LastCorrectTime != 0 && options.LastCorrectTime.Before(report.Backup.TimeFloor); !report.FloorLowered {
			restore.LastCorrectTime = 0
		}
		restore.CommitIndex = report.Backup.commitIndex
		report.EndedGrantCount, err = disk.Restore(restore)
		return err
	})
	if err != nil {
		return report, err
	}
	return report, updateConfig(options.ConfigPath, options.ClusterID, restore.Nodes)
}

func (o RestoreOptions) newRestore(settings *config.Config) (restore state.Restore, err error) {
	if node, _ := settings.FindNode(settings.Node); !node.Voter {
		return restore, fmt.Errorf("node %q is a check replica; restore the voters, then add it again", settings.Node)
	}
	if o.ClusterID == settings.ClusterID {
		return restore, fmt.Errorf("cluster ID %q is already that of %s, expected one that no cluster has had", o.ClusterID, o.ConfigPath)
	}
	changed := *settings
	changed.ClusterID = o.ClusterID
	if err := changed.Validate(); err != nil {
		return restore, err
	}
	if !o.LastCorrectTime.IsZero() {
		if o.LastCorrectTime.After(time.Now()) || o.LastCorrectTime.Unix() <= 0 {
			return restore, fmt.Errorf("the last correct time is %s, expected a time between 1970 and now", o.LastCorrectTime.Format(time.RFC3339))
		}
		restore.LastCorrectTime, restore.PresentTime = model.NewTime(o.LastCorrectTime), model.NewTime(time.Now())
	}
	restore.Admin, err = authn.LoadCaller(settings.CAFile, settings.ServerCertFile, o.AdminCertFile)
	return restore, err
}

func (o RestoreOptions) checkBackup(backup Description) error {
	if o.ClusterID == backup.ClusterID {
		return fmt.Errorf("cluster ID %q is that of the backup, expected one that no cluster has had", o.ClusterID)
	}
	// No answer depends on the wall clock here: it only refuses a restore whose cluster could not serve.
	if o.LastCorrectTime.IsZero() && time.Until(backup.TimeFloor) > time.Minute {
		return fmt.Errorf("the backup's time floor, %s, is ahead of this machine's clock; correct the clock, or give the last correct time",
			backup.TimeFloor.Format(time.RFC3339))
	}
	return nil
}

func updateConfig(configPath, clusterID string, nodes []*pb.Node) error {
	err := config.UpdateFile(configPath, func(settings *config.Config) error {
		// The restore can lower the floor to before NodesAsOf.
		settings.ClusterID, settings.Nodes, settings.NodesAsOf = clusterID, nil, time.Time{}
		for _, node := range nodes {
			settings.Nodes = append(settings.Nodes, config.NewNode(node))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return syncPath(filepath.Dir(configPath))
}
