package backup

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/storage"
)

// RestoreOptions configures Restore. Only ConfigPath and Input may differ between the voters.
// If the inputs end at different entries, the cluster starts from the most recent.
type RestoreOptions struct {
	Input
	ConfigPath string
	// ClusterID is the ID of the new cluster. Disks and peers refuse any other, so
	// nothing that survives of the old cluster can join it.
	ClusterID string
	// AdminCertFile is the PEM file of the only certificate that the cluster accepts until AcceptGrants.
	AdminCertFile string
	// NodesFrom is NodesFromBackup, or the path of a file with the nodes of the new cluster.
	// If it is empty, the configuration and the backup must have the same voters.
	// Signatures are checked against the peer keys in that file, or else in the configuration.
	NodesFrom string
	// LastCorrectTime, if set, lowers a floor that wrong clocks have raised.
	LastCorrectTime time.Time
}

// RestoreReport describes a completed restore.
type RestoreReport struct {
	Backup Description `json:"backup"`
	Log    LogReport   `json:"log"`
	// FloorLowered is true if the last correct time preceded the restored state's floor.
	FloorLowered bool `json:"floor_lowered"`
	// EndedGrantCount counts the grants that lowering the floor revoked or deleted.
	EndedGrantCount int `json:"ended_grant_count"`
}

// Restore fills a voter's empty data directory from a backup and the archived log, and then writes the
// new cluster ID and nodes into its configuration. Until that last step the replica refuses
// the disk as another cluster's, so an interrupted restore never serves.
// A repetition with the same options and the former configuration keeps a completed disk, and replaces an incomplete one.
func Restore(options RestoreOptions) (report RestoreReport, err error) {
	settings, err := config.Load(options.ConfigPath)
	if err != nil {
		return report, err
	}
	restore, err := options.newRestore(settings)
	if err != nil {
		return report, err
	}
	if completed, err := resumeRestore(settings.DataDirectory, options); err != nil {
		return report, err
	} else if completed != nil {
		return *completed.Report, updateConfig(options.ConfigPath, options.ClusterID, completed.Nodes)
	}
	l, err := options.newLoader(settings)
	if err != nil {
		return report, err
	}
	defer l.output.closeLog()
	err = useDisk(settings.DataDirectory, l.output.getDiskOptions(options.ClusterID), false, func(disk *storage.Disk) (err error) {
		l.disk = disk
		if err := saveRestoreReceipt(settings.DataDirectory, options, nil, nil); err != nil {
			return err
		}
		if report, err = options.restoreDisk(l, settings, &restore); err != nil {
			err = errors.Join(err, l.output.removeNewFiles(), durable.RemoveFile(getReceiptPath(settings.DataDirectory)))
		}
		return err
	})
	if err != nil {
		return report, err
	}
	if err := saveRestoreReceipt(settings.DataDirectory, options, &report, restore.Nodes); err != nil {
		return report, err
	}
	return report, updateConfig(options.ConfigPath, options.ClusterID, restore.Nodes)
}

func (o RestoreOptions) hasNodesFile() bool {
	return o.NodesFrom != "" && o.NodesFrom != NodesFromBackup
}

// getTrustPath returns the file that has the trusted keys and the retired ones.
func (o RestoreOptions) getTrustPath() string {
	if o.hasNodesFile() {
		return o.NodesFrom
	}
	return o.ConfigPath
}

func (o RestoreOptions) newLoader(settings *config.Config) (l *loader, err error) {
	if o.hasNodesFile() {
		// An outdated file would otherwise make an authentic backup look forged.
		if _, err := o.selectNodes(settings, nil); err != nil {
			return nil, err
		}
	}
	l = &loader{policy: trustPolicy{allowsUnsigned: o.AllowUnsigned}}
	if l.policy.isTrusted, err = loadTrustedKeys(o.getTrustPath(), o.TrustedKeys); err != nil {
		return nil, err
	}
	l.output, err = newNodeArchives(settings)
	return l, err
}

// restoreDisk loads the input, completes restore from it, and applies restore.
func (o RestoreOptions) restoreDisk(l *loader, settings *config.Config, restore *state.Restore) (report RestoreReport, err error) {
	loaded, err := l.loadInput(o.Input)
	if report.Backup, report.Log = loaded.Description, loaded.Log; err != nil {
		return report, err
	}
	if err := o.checkLoadedState(loaded); err != nil {
		return report, err
	}
	if restore.Nodes, err = o.selectNodes(settings, l.disk.GetMachine().GetSummary().Trust); err != nil {
		return report, err
	}
	if restore.Retirements, err = loadMissingRetirements(o.getTrustPath(), l.disk.GetMachine().GetSummary().Trust); err != nil {
		return report, err
	}
	// A voter that was down while the clocks ran ahead has no floor to lower.
	if report.FloorLowered = restore.LastCorrectTime != 0 && o.LastCorrectTime.Before(report.Log.TimeFloor); !report.FloorLowered {
		restore.LastCorrectTime = 0
	}
	restore.CommitIndex = report.Log.commitIndex
	previous := l.disk.GetAppliedPosition()
	entry, endedGrantCount, err := l.disk.Restore(*restore)
	if report.EndedGrantCount = endedGrantCount; err != nil || entry == nil {
		return report, err
	}
	// The entry gets a file of its own, which readers of the archive ignore unless a cluster has started from it.
	l.output.closeLog()
	span := logarchive.Span{Previous: previous, Last: previous.ChainEntry(entry), Entries: []*raftpb.Entry{entry}}
	return report, l.output.appendToLog(span, o.ClusterID, l.disk)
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

func (o RestoreOptions) checkLoadedState(loaded VerifyReport) error {
	if o.ClusterID == loaded.ClusterID || loaded.Log.chain.HasClusterID(o.ClusterID) {
		return fmt.Errorf("cluster ID %q is in the backup or its log, expected one that no cluster has had", o.ClusterID)
	}
	// No answer depends on the wall clock here: it only refuses a restore whose cluster could not serve.
	if o.LastCorrectTime.IsZero() && time.Until(loaded.Log.TimeFloor) > time.Minute {
		return fmt.Errorf("the backup's time floor, %s, is ahead of this machine's clock; correct the clock, or give the last correct time",
			loaded.Log.TimeFloor.Format(time.RFC3339))
	}
	return nil
}

func updateConfig(configPath, clusterID string, nodes []*pb.Node) error {
	return config.UpdateFile(configPath, func(settings *config.Config) error {
		// The restore can lower the floor to before NodesAsOf.
		settings.ClusterID, settings.Nodes, settings.NodesAsOf = clusterID, nil, time.Time{}
		for _, node := range nodes {
			settings.Nodes = append(settings.Nodes, config.NewNode(node))
		}
		return nil
	})
}
