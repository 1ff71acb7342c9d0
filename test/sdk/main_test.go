//go:build integration

package sdk

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

type language struct {
	name string
	// installScript builds the package in the directory source, and installs it into the working directory.
	installScript string
	// unitTestScript gets the URL of a test server in GRANTD_TEST_URL.
	unitTestScript                   string
	serviceCommand, benchmarkCommand []string
}

const javaClassPath = ".:grantd.jar:/usr/share/java/gson.jar:/usr/share/java/tomcat10-embed-core.jar:" +
	"/usr/share/java/tomcat10-embed-websocket.jar:/usr/share/java/jakarta-annotation-api.jar"

var languages = []language{
	{
		name: "python",
		installScript: `
			"$(dirname "$(command -v uvicorn)")/python3" -m venv --system-site-packages --without-pip venv
			venv/bin/python -m pip wheel --no-index --no-build-isolation source/sdk/python
			venv/bin/python -m pip install --no-index grantd-*.whl
			cp source/sdk/python/tests/*.py .`,
		unitTestScript: "venv/bin/python -m unittest test_client",
		serviceCommand: []string{"venv/bin/python", "service.py"}, benchmarkCommand: []string{"venv/bin/python", "benchmark.py"},
	},
	{
		name: "typescript",
		installScript: `
			(cd source/sdk/typescript && npm ci --prefer-offline --ignore-scripts --no-audit --no-fund && npm pack --pack-destination ../../..)
			mv source/sdk/typescript/{node_modules,package*.json,test/*.ts} .
			npm pkg set name=service
			npm install --offline --ignore-scripts --no-audit --no-fund ./grantd-*.tgz
			npx tsc --strict --skipLibCheck --target es2022 --module nodenext service.ts benchmark.ts client.test.ts`,
		unitTestScript: "node client.test.js",
		serviceCommand: []string{"node", "service.js"}, benchmarkCommand: []string{"node", "benchmark.js"},
	},
	{
		name: "java",
		installScript: `
			(cd source/sdk/java && MAVEN_OPTS=-XX:TieredStopAtLevel=1 mvn --batch-mode --quiet --settings settings-debian.xml package)
			cp source/sdk/java/target/grantd-*.jar grantd.jar
			javac -Xlint:all,-serial,-path,-classfile -Werror -d . -cp ` + javaClassPath + ` source/sdk/java/src/conformance/*.java`,
		unitTestScript: "java -cp " + javaClassPath + " ClientTest; java -cp " + javaClassPath + " grantd.WebSocketGuardTest",
		serviceCommand: []string{"java", "-cp", javaClassPath, "Service"}, benchmarkCommand: []string{"java", "-cp", javaClassPath, "Benchmark"},
	},
}

// runScript yields the CPU to the clusters of other tests.
func runScript(t testing.TB, directory, script string, environment ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "nice", "bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s\n%v\n%s", script, err, output)
	}
}

// installPackage returns a directory that has the installed package, and none of its source.
func (l language) installPackage(t testing.TB) string {
	root, err := filepath.Abs("../..")
	harness.RequireNoError(t, err)
	directory := t.TempDir()
	const copyScript = `mkdir source
		git -C "$ROOT" ls-files --cached --others --exclude-standard go.mod go.sum api/openapi.json sdk | tar -C "$ROOT" -cT - | tar -xC source`
	runScript(t, directory, copyScript+l.installScript+"\nrm -r source", "ROOT="+root, "GOFLAGS=-trimpath")
	return directory
}

// service is the running service of one language.
type service struct{ baseURL string }

func (l language) startService(t *testing.T, directory, agentAddress string) service {
	port, reservation, err := loopback.ReservePorts(1)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	harness.StartProgram(t, "env", directory, slices.Concat(l.serviceCommand, []string{strconv.Itoa(port), agentAddress})...)
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	harness.WaitUntil(t, func() error {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return service{"http://" + address}
}

func (s service) sendRequest(t *testing.T, method, path string, header http.Header, body []byte) (statusCode int, content []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(harness.NewContext(t), method, s.baseURL+path, bytes.NewReader(body))
	harness.RequireNoError(t, err)
	request.Header, request.Close = header, header.Get("Upgrade") == ""
	response, err := http.DefaultClient.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		return response.StatusCode, nil
	}
	content, err = io.ReadAll(response.Body)
	harness.RequireNoError(t, err)
	return response.StatusCode, content
}

// sdkClient describes a client that the service creates for each call.
type sdkClient struct {
	service        service
	Address        string `json:"address"`
	Token          string `json:"token,omitempty"`
	TimeoutSeconds int    `json:"timeout"`
}

func (s service) newClient(address string) sdkClient {
	return sdkClient{service: s, Address: address, TimeoutSeconds: 60}
}

// outcome is the result of a call, or its exception. Error is the name of the exception's class without its suffix.
type outcome struct {
	Result        json.RawMessage
	Error, Reason string
	OperationIDs  []string `json:"operation_ids"`
}

// callMethod takes the name of a method in snake case. request is a proto.Message, or any other value with a JSON form.
func (c sdkClient) callMethod(t *testing.T, method string, request any) (result outcome) {
	t.Helper()
	if message, isMessage := request.(proto.Message); isMessage {
		request = json.RawMessage(protojson.MarshalOptions{UseProtoNames: true}.Format(message))
	}
	body, err := json.Marshal(struct {
		sdkClient
		Method  string `json:"method"`
		Request any    `json:"request"`
	}{c, method, request})
	harness.RequireNoError(t, err)
	statusCode, content := c.service.sendRequest(t, http.MethodPost, "/call", http.Header{"Content-Type": {"application/json"}}, body)
	if statusCode != http.StatusOK || json.Unmarshal(content, &result) != nil {
		t.Fatalf("%s returned status %d: %s", method, statusCode, content)
	}
	return result
}

// requireResult decodes the result into response, unless that is nil.
func (c sdkClient) requireResult(t *testing.T, method string, request, response any) {
	t.Helper()
	result := c.callMethod(t, method, request)
	if result.Error != "" {
		t.Fatalf("%s failed with %s: %s", method, result.Error, result.Reason)
	}
	if message, isMessage := response.(proto.Message); isMessage {
		harness.RequireNoError(t, protojson.Unmarshal(result.Result, message))
	} else if response != nil {
		harness.RequireNoError(t, json.Unmarshal(result.Result, response))
	}
}

func (c sdkClient) requireError(t *testing.T, method string, request any, expectedError, expectedReason string) outcome {
	t.Helper()
	result := c.callMethod(t, method, request)
	if result.Error != expectedError || result.Reason != expectedReason {
		t.Fatalf("%s returned %s %s %s, expected %s %s", method, result.Error, result.Reason, result.Result, expectedError, expectedReason)
	}
	return result
}
