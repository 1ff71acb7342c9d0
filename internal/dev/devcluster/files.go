package devcluster

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
)

// writeClusterFiles creates the nodes that the directory lacks, and writes the
// present options and ports into every configuration and into cluster.json.
func writeClusterFiles(directory string, options Options, links *network) error {
	files, voters := deployment.Deployment(directory), options.ListVoters()
	if isAbsent(files.GetDescriptionPath()) {
		err := files.Create(deployment.Spec{
			Voters: links.nodes[:len(voters)], Admin: deployment.DefaultAdmin,
			HostClock: options.getHostClock(), WitnessSource: config.WitnessSourceSimulated,
		})
		if err != nil {
			return err
		}
	}
	if err := createConsoleKey(directory); err != nil {
		return err
	}
	description, err := config.LoadDescription(files.GetDescriptionPath())
	if err != nil {
		return err
	}
	// The paths are absolute, so that other programs can use them as they are, and
	// follow a directory that was copied or moved.
	description.CAFile = filepath.Join(directory, filepath.Base(description.CAFile))
	for _, path := range []*string{&description.Admin.CertFile, &description.Admin.KeyFile} {
		*path = filepath.Join(files.GetClientsDirectory(), filepath.Base(*path))
	}
	description.Nodes = nil

	for _, spec := range links.nodes {
		if isAbsent(files.GetNodeDirectory(spec.Name)) && !slices.Contains(voters, spec.Name) {
			if err := addCheckReplica(files, spec); err != nil {
				return err
			}
		}
		endpoints := links.endpointsByNode[spec.Name]
		err := config.UpdateFile(files.GetConfigPath(spec.Name), func(nodeConfig *config.Config) error {
			nodeConfig.HostClock, nodeConfig.DisableLeases = options.getHostClock(), options.DisableLeases
			if !options.OmitOutageDeclaration && len(voters) == len(Voters) {
				// No dev fault restores a saved mark, so reboots need no operator.
				nodeConfig.MaxUnconfirmedOutage = new(config.Duration(nodeConfig.GetMaxUnconfirmedOutage()))
			}
			nodeConfig.IndependentCallers = options.IndependentCallers
			// A zone has no effect without confirmers, and version 0.4.0 refuses the setting.
			if nodeConfig.ConfirmerCount = options.ConfirmerCount; options.ConfirmerCount > 0 {
				nodeConfig.Zone = cmp.Or(nodeConfig.Zone, "zone-"+spec.Name)
			}
			nodeConfig.VMClockFile = cmp.Or(options.VMClockFile, nodeConfig.VMClockFile)
			nodeConfig.PeerAddressOverrides = links.getPeerAddresses(spec.Name)
			for _, other := range links.nodes {
				other.SetAddresses(nodeConfig)
			}
			endpoints.DataDirectory = filepath.Join(files.GetNodeDirectory(spec.Name), nodeConfig.DataDirectory)
			return nil
		})
		if err != nil {
			return err
		}
		description.Nodes = append(description.Nodes, endpoints)
	}
	return config.WriteJSON(files.GetDescriptionPath(), description)
}

// addCheckReplica also lists the new node in the template, by whose keys "backup verify --nodes-from" trusts a backup.
func addCheckReplica(files deployment.Deployment, spec deployment.NodeSpec) error {
	if err := files.AddCheckReplica(spec); err != nil {
		return err
	}
	return files.AddNodeToTemplate(spec.Name)
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
