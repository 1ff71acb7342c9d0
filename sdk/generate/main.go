// Command generate writes the message types and the methods of the SDKs for Python, TypeScript and Java,
// from api/openapi.json. The build of each package runs it, so its output is not committed.
package main

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"text/template"
)

//go:generate go run .

//go:embed *.tmpl
var templateFiles embed.FS

const documentPath, javaDirectory = "../../api/openapi.json", "java/src/main/java/grantd/"

func main() {
	if err := generateFiles(".."); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func generateFiles(outputDirectory string) error {
	model, err := loadAPI(documentPath)
	if err != nil {
		return err
	}
	templates, err := template.New("").Funcs(templateFunctions).ParseFS(templateFiles, "*.tmpl")
	if err != nil {
		return err
	}
	writeFile := func(path, templateName string, data any) {
		path = filepath.Join(outputDirectory, path)
		var content bytes.Buffer
		err = errors.Join(err, templates.ExecuteTemplate(&content, templateName, data), os.MkdirAll(filepath.Dir(path), 0o755),
			os.WriteFile(path, content.Bytes(), 0o644))
	}
	err = os.RemoveAll(filepath.Join(outputDirectory, javaDirectory, "messages"))
	writeFile("python/grantd/messages.py", "python messages", model)
	writeFile("python/grantd/_methods.py", "python methods", model)
	writeFile("typescript/src/messages.ts", "typescript messages", model)
	writeFile("typescript/src/methods.ts", "typescript methods", model)
	writeFile(javaDirectory+"Methods.java", "java methods", model)
	for _, named := range model.Types {
		writeFile(javaDirectory+"messages/"+named.Name+".java", "java message", named)
	}
	return err
}
