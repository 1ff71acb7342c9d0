//go:build integration

package helm

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/test/harness"
)

const (
	pollInterval = 200 * time.Millisecond
	entrypoint   = "/usr/local/bin/grantd"
)

type metadata struct {
	Name, Namespace, UID, DeletionTimestamp string
	Annotations                             map[string]string
}

type pod struct {
	Metadata metadata
	Spec     struct {
		NodeName, ServiceAccountName, RestartPolicy string
		InitContainers, Containers                  []container
		Volumes                                     []volume
	}
}

type container struct {
	Name, Image, RestartPolicy string
	Args                       []string
	Env                        []struct {
		Name      string
		ValueFrom struct {
			FieldRef         struct{ FieldPath string }
			ResourceFieldRef struct{ Resource string }
		}
	}
	Resources    struct{ Requests map[string]string }
	VolumeMounts []struct {
		Name, MountPath string
		ReadOnly        bool
	}
	StartupProbe, ReadinessProbe *probe
	Lifecycle                    struct {
		PreStop struct{ Sleep struct{ Seconds int } }
	}
}

type probe struct {
	Exec    struct{ Command []string }
	HTTPGet struct {
		Scheme, Path string
		Port         int
	}
}

// kubelet runs the pods of all machines. Each container has a read-only root with only its volumes, the program and
// the program's libraries. All share the loopback interface. It applies no user ID, seccomp profile or resource limit.
type kubelet struct {
	*controlPlane
	directory string
	// addressPrefix and a node's ordinal form its loopback address.
	addressPrefix string
}

func startKubelet(p *controlPlane, addressPrefix string) *kubelet {
	// The directory of a test has too long a path for Unix sockets.
	directory, err := os.MkdirTemp("", "pods")
	harness.RequireNoError(p.t, err)
	k := &kubelet{controlPlane: p, directory: directory, addressPrefix: addressPrefix}
	k.installPrograms()
	var workers sync.WaitGroup
	workers.Go(func() {
		stopByUID := map[string]context.CancelFunc{}
		for wait.Sleep(p.t.Context(), pollInterval) == nil {
			var pods struct{ Items []pod }
			k.reportError(errors.Join(k.provisionVolumes(), p.callAPI(http.MethodGet, "/api/v1/pods", nil, &pods)))
			for _, item := range pods.Items {
				if item.Spec.NodeName != "" && stopByUID[item.Metadata.UID] == nil {
					ctx, stop := context.WithCancel(p.t.Context())
					stopByUID[item.Metadata.UID] = stop
					workers.Go(func() { k.reportError(k.runPod(ctx, item)) })
				}
				if stop := stopByUID[item.Metadata.UID]; stop != nil && item.Metadata.DeletionTimestamp != "" {
					stop()
				}
			}
		}
	})
	p.t.Cleanup(func() {
		workers.Wait()
		harness.RequireNoError(p.t, os.RemoveAll(directory))
	})
	return k
}

func (k *kubelet) reportError(err error) {
	if err != nil && k.t.Context().Err() == nil {
		k.t.Error(err)
	}
}

// runPod runs the containers until ctx ends, and then deletes the pod.
func (k *kubelet) runPod(ctx context.Context, p pod) error {
	if p.Spec.RestartPolicy == "Never" {
		return k.runHook(p)
	}
	if err := k.runContainers(ctx, p); err != nil {
		return fmt.Errorf("pod %s: %w", p.Metadata.Name, err)
	}
	return k.callAPI(http.MethodDelete, p.getPath("pods", p.Metadata.Name), object{"gracePeriodSeconds": 0}, nil)
}

// runHook runs the only container of p to its end, and reports its output as the pod's message.
func (k *kubelet) runHook(p pod) error {
	c, phase := p.Spec.Containers[0], "Succeeded"
	output, err := k.newCommand(p, c, append([]string{entrypoint}, c.Args...)).CombinedOutput()
	if err != nil {
		phase = "Failed"
	}
	status := object{"phase": phase, "message": string(output)}
	return k.callAPI(http.MethodPatch, p.getPath("pods", p.Metadata.Name)+"/status", object{"status": status}, nil)
}

func (p pod) getPath(resource, name string) string {
	return "/api/v1/namespaces/" + p.Metadata.Namespace + "/" + resource + "/" + name
}

func (k *kubelet) runContainers(ctx context.Context, p pod) (err error) {
	for _, source := range p.Spec.Volumes {
		if err := k.writeVolume(p, source, k.getVolumePath(p, source.Name)); err != nil {
			return err
		}
	}
	containers := slices.DeleteFunc(slices.Concat(p.Spec.InitContainers, p.Spec.Containers), func(c container) bool {
		return !strings.HasPrefix(c.Image, imageRepository)
	})
	for _, c := range containers {
		command, output := k.newCommand(p, c, append([]string{entrypoint}, c.Args...)), &strings.Builder{}
		command.Stdout, command.Stderr = output, output
		if err := command.Start(); err != nil {
			return err
		}
		disableExec := k.enableExec(p, c)
		defer disableExec()
		if c.RestartPolicy == "" && slices.ContainsFunc(p.Spec.InitContainers, func(other container) bool { return other.Name == c.Name }) {
			cancelKill := context.AfterFunc(ctx, func() { _ = command.Process.Kill() })
			err := command.Wait()
			disableExec()
			if !cancelKill() {
				return nil
			} else if err != nil {
				return fmt.Errorf("container %s: %w\n%s", c.Name, err, output)
			}
			continue
		}
		defer func() {
			_ = wait.Sleep(k.t.Context(), time.Duration(c.Lifecycle.PreStop.Sleep.Seconds)*time.Second)
			if err = errors.Join(err, stopContainer(command)); err != nil && k.t.Context().Err() == nil || k.t.Failed() {
				k.t.Logf("%s/%s ended with %v:\n%s", p.Metadata.Name, c.Name, err, output)
			}
		}()
		for ctx.Err() == nil && !k.runProbe(p, c, c.StartupProbe) {
			time.Sleep(pollInterval)
		}
	}
	for reported := ""; ; time.Sleep(pollInterval) {
		isStopping, readiness := ctx.Err() != nil, "True"
		if isStopping || slices.ContainsFunc(containers, func(c container) bool { return !k.runProbe(p, c, c.ReadinessProbe) }) {
			readiness = "False"
		}
		if readiness != reported {
			reported = readiness
			status := object{"phase": "Running", "conditions": []object{{"type": "Ready", "status": readiness, "lastTransitionTime": time.Now()}}}
			err = k.callAPI(http.MethodPatch, p.getPath("pods", p.Metadata.Name)+"/status", object{"status": status}, nil)
		}
		if isStopping || err != nil {
			return err
		}
	}
}

func (k *kubelet) newCommand(p pod, c container, commandLine []string) *exec.Cmd {
	executable := harness.GetExecutable(k.t)
	if c.Image == imageRepository+":"+releasedImageTag {
		executable = k.getReleasedExecutable()
	}
	arguments := []string{
		"--die-with-parent", "--proc", "/proc", "--dev", "/dev", "--chdir", "/", "--unsetenv", "TMPDIR", "--cap-drop", "ALL",
		"--ro-bind", executable, entrypoint, "--ro-bind-try", "/lib", "/lib", "--ro-bind-try", "/lib64", "/lib64",
	}
	for _, mount := range c.VolumeMounts {
		option := map[bool]string{false: "--bind", true: "--ro-bind"}[mount.ReadOnly]
		arguments = append(arguments, option, k.getVolumePath(p, mount.Name), mount.MountPath)
	}
	fields := map[string]string{"metadata.name": p.Metadata.Name, "requests.cpu": c.Resources.Requests["cpu"]}
	for _, variable := range c.Env {
		value := fields[variable.ValueFrom.FieldRef.FieldPath+variable.ValueFrom.ResourceFieldRef.Resource]
		arguments = append(arguments, "--setenv", variable.Name, value)
		for index := range commandLine {
			commandLine[index] = strings.ReplaceAll(commandLine[index], "$("+variable.Name+")", value)
		}
	}
	return exec.Command("bwrap", slices.Concat(arguments, []string{"--remount-ro", "/"}, commandLine)...)
}

// stopContainer signals the child of bwrap, which forwards no signal. It fails if the container has exited by itself.
func stopContainer(command *exec.Cmd) error {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", command.Process.Pid))
	processID, err := strconv.Atoi(strings.TrimSpace(string(children)))
	if err == nil {
		err = syscall.Kill(processID, syscall.SIGTERM)
	}
	defer time.AfterFunc(30*time.Second, func() { _ = command.Process.Kill() }).Stop()
	return errors.Join(err, command.Wait())
}

// probeClient verifies no certificate, like that of a kubelet.
var probeClient = &http.Client{
	Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
}

func (k *kubelet) runProbe(p pod, c container, action *probe) bool {
	if action == nil {
		return true
	}
	if action.Exec.Command != nil {
		return k.newCommand(p, c, action.Exec.Command).Run() == nil
	}
	request, address := action.HTTPGet, k.addressPrefix+strings.TrimPrefix(p.Metadata.Name, "grantd-")
	response, err := probeClient.Get(fmt.Sprintf("%s://%s:%d%s", request.Scheme, address, request.Port, request.Path))
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (k *kubelet) getVolumePath(p pod, name string) string {
	source := p.Spec.Volumes[slices.IndexFunc(p.Spec.Volumes, func(v volume) bool { return v.Name == name })]
	switch {
	case source.PersistentVolumeClaim != nil:
		return filepath.Join(k.directory, "claims", source.PersistentVolumeClaim.ClaimName)
	case source.HostPath != nil:
		return filepath.Join(k.directory, p.Spec.NodeName, source.HostPath.Path)
	default:
		return filepath.Join(k.directory, p.Metadata.UID[:8], name)
	}
}
