package main

import "testing"

// A change of the schema that the SDKs cannot express fails here, without their tools.
func TestEverySchemaHasAType(t *testing.T) {
	if err := generateFiles(t.TempDir()); err != nil {
		t.Fatal(err)
	}
}

// The SDKs repeat a read after a lost reply, so a write that counted as one would run twice.
func TestEveryMethodWithAnOperationIDIsAWrite(t *testing.T) {
	model, err := loadAPI(documentPath)
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range model.Methods {
		if hasID := m.Request.Properties["operation_id"] != nil; hasID != (m.Kind == "write") {
			t.Errorf("%s has the kind %q, and the presence of its operation_id is %t", m.Name, m.Kind, hasID)
		}
	}
}
