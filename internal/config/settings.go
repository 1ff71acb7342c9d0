package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Settings holds what an operator chooses in a configuration file, with paths as they are
// written there. It maps a field's name, such as "oidc.issuer", to its compact JSON value.
// A new field of Config is a setting unless nodeFieldNames lists it.
type Settings map[string]string

// nodeFieldNames identify a node and its files, or seed the cluster.
var nodeFieldNames = []string{
	"cluster_id",
	"node",
	"zone",
	"admins",
	"nodes",
	"nodes_as_of",
	"trust_record",
	"peer_listen",
	"grpc_listen",
	"http_listen",
	"peer_address_overrides",
	"data_directory",
	"witness_socket",
	"witness_key_file",
	"peer_key_file",
	"ca_file",
	"server_cert_file",
	"server_key_file",
}

// machineSettingPrefixes start the settings that rightly differ between machines.
var machineSettingPrefixes = []string{
	"host_clock", "witness_", "vmclock_", "saved_mark_", "reserved_", "log_archive_",
	"oidc.console_url", "scim.listen", "scim.cert_file", "scim.key_file",
}

// IsMachineSetting reports whether the setting name describes one machine instead of the cluster.
func IsMachineSetting(name string) bool {
	return slices.ContainsFunc(machineSettingPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// IsPathSetting reports whether the value of the setting name is a path on the node.
func IsPathSetting(name string) bool {
	return strings.HasSuffix(name, "_file") || strings.HasSuffix(name, "_directory")
}

// ParseSettings decodes the JSON of a Config, or GetStatusResponse.Settings.
func ParseSettings(text string) (Settings, error) {
	settings := Settings{}
	if err := settings.addObject("", []byte(text)); err != nil {
		return nil, err
	}
	maps.DeleteFunc(settings, func(name, _ string) bool {
		topLevelName, _, _ := strings.Cut(name, ".")
		return slices.Contains(nodeFieldNames, topLevelName)
	})
	return settings, nil
}

func (s Settings) addObject(prefix string, object []byte) error {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(object, &values); err != nil {
		return err
	}
	for name, value := range values {
		if !bytes.HasPrefix(value, []byte("{")) {
			s[prefix+name] = string(value)
		} else if err := s.addObject(prefix+name+".", value); err != nil {
			return err
		}
	}
	return nil
}

// encodeSettings returns the settings of c as a JSON object.
func (c *Config) encodeSettings() (string, error) {
	fields, err := c.toFields()
	if err != nil {
		return "", err
	}
	maps.DeleteFunc(fields, func(name string, _ any) bool { return slices.Contains(nodeFieldNames, name) })
	encoded, err := json.Marshal(fields)
	return string(encoded), err
}

func (c *Config) toFields() (fields map[string]any, err error) {
	encoded, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	err = decoder.Decode(&fields)
	return fields, err
}

// ReplaceSettings makes settings the only settings of c. It refuses one that this version does not have.
func (c *Config) ReplaceSettings(settings Settings) error {
	fields, err := c.toFields()
	if err != nil {
		return err
	}
	maps.DeleteFunc(fields, func(name string, _ any) bool { return !slices.Contains(nodeFieldNames, name) })
	for name, value := range settings {
		object, path := fields, strings.Split(name, ".")
		for _, element := range path[:len(path)-1] {
			child, isObject := object[element].(map[string]any)
			if !isObject {
				child = map[string]any{}
			}
			object[element], object = child, child
		}
		object[path[len(path)-1]] = json.RawMessage(value)
	}
	encoded, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	*c = Config{}
	return decoder.Decode(c)
}

// ExpandArrays returns s with each array of objects replaced by the fields of its elements, such as "token_issuers[0].ca_file".
// ReplaceSettings does not accept the result.
func (s Settings) ExpandArrays() Settings {
	expanded := Settings{}
	for name, value := range s {
		var elements []json.RawMessage
		isExpanded := strings.HasPrefix(value, "[{") && json.Unmarshal([]byte(value), &elements) == nil
		for index, element := range elements {
			isExpanded = isExpanded && expanded.addObject(fmt.Sprintf("%s[%d].", name, index), element) == nil
		}
		if !isExpanded {
			expanded[name] = value
		}
	}
	return expanded
}
