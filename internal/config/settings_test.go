package config

import (
	"reflect"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// This is the path from a running node's status to the configuration of a replacement.
func TestSettingsCarryEveryOIDCField(t *testing.T) {
	source, replacement := Config{OIDC: &OIDC{}}, Config{}
	fields := reflect.ValueOf(source.OIDC).Elem()
	for index := range fields.NumField() {
		name := fields.Type().Field(index).Name
		valuesByKind := map[reflect.Kind]any{reflect.String: name, reflect.Slice: []string{name}, reflect.Bool: true, reflect.Int64: Duration(1)}
		fields.Field(index).Set(reflect.ValueOf(valuesByKind[fields.Field(index).Kind()]))
	}
	encoded, err := source.encodeSettings()
	testutil.RequireNoError(t, err)
	settings, err := ParseSettings(encoded)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, replacement.ReplaceSettings(settings))
	if !reflect.DeepEqual(replacement.OIDC, source.OIDC) {
		t.Errorf("oidc is %+v, expected %+v", replacement.OIDC, source.OIDC)
	}
}
