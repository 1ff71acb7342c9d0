//go:build integration

package helm

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
)

// volume is a volume of a pod, or a source of a projected one.
type volume struct {
	Name                  string
	PersistentVolumeClaim *struct{ ClaimName string }
	HostPath              *struct{ Path string }
	Secret                *struct{ SecretName string }
	ConfigMap             *struct{ Name string }
	Projected             *struct{ Sources []volume }
	ServiceAccountToken   *struct{ Path, Audience string }
}

func (k *kubelet) writeVolume(p pod, source volume, directory string) error {
	problems := []error{os.MkdirAll(directory, 0o700)}
	var files struct{ Data map[string][]byte }
	files.Data = map[string][]byte{}
	switch {
	case source.Projected != nil:
		for _, part := range source.Projected.Sources {
			problems = append(problems, k.writeVolume(p, part, directory))
		}
	case source.Secret != nil:
		problems = append(problems, k.callAPI(http.MethodGet, p.getPath("secrets", source.Secret.SecretName), nil, &files))
	case source.ConfigMap != nil:
		var configMap struct{ Data map[string]string }
		problems = append(problems, k.callAPI(http.MethodGet, p.getPath("configmaps", source.ConfigMap.Name), nil, &configMap))
		for name, content := range configMap.Data {
			files.Data[name] = []byte(content)
		}
	case source.ServiceAccountToken != nil:
		spec := object{}
		if audience := source.ServiceAccountToken.Audience; audience != "" {
			spec["audiences"] = []string{audience}
		}
		var issued struct{ Status struct{ Token string } }
		path := p.getPath("serviceaccounts", p.Spec.ServiceAccountName) + "/token"
		problems = append(problems, k.callAPI(http.MethodPost, path, object{"spec": spec}, &issued))
		files.Data[source.ServiceAccountToken.Path] = []byte(issued.Status.Token)
	}
	for name, content := range files.Data {
		problems = append(problems, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return errors.Join(problems...)
}

// provisionVolumes acts as a CSI driver: it creates each claim's volume in the zone of the machine that the scheduler has selected.
func (k *kubelet) provisionVolumes() error {
	var claims struct {
		Items []struct {
			Metadata metadata
			Spec     struct {
				StorageClassName, VolumeName string
				AccessModes                  []string
				Resources                    struct{ Requests object }
			}
		}
	}
	err := k.callAPI(http.MethodGet, "/api/v1/persistentvolumeclaims", nil, &claims)
	for _, claim := range claims.Items {
		const path = "/api/v1/persistentvolumes"
		machine, uid := claim.Metadata.Annotations["volume.kubernetes.io/selected-node"], claim.Metadata.UID
		if machine == "" || claim.Spec.VolumeName != "" || k.callAPI(http.MethodGet, path+"/"+uid, nil, nil) == nil {
			continue
		}
		term := object{"matchExpressions": []object{{"key": zoneLabel, "operator": "In", "values": []string{machine[:1]}}}}
		err = errors.Join(err, k.callAPI(http.MethodPost, path, object{"metadata": object{"name": uid}, "spec": object{
			"storageClassName": claim.Spec.StorageClassName, "accessModes": claim.Spec.AccessModes, "capacity": claim.Spec.Resources.Requests,
			"claimRef":     object{"namespace": claim.Metadata.Namespace, "name": claim.Metadata.Name, "uid": uid},
			"csi":          object{"driver": provisioner, "volumeHandle": uid},
			"nodeAffinity": object{"required": object{"nodeSelectorTerms": []object{term}}},
		}}, nil))
	}
	return err
}
