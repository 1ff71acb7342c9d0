// Package terraform tests the provider with OpenTofu on a real cluster.
package terraform
