// Package helm tests the chart with a real API server, scheduler and controller manager. kubelet_test.go replaces the kubelets.
package helm
