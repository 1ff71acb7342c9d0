// Package provisioning implements the life cycle of users: the writes of an identity provider, and the suspension of subjects.
package provisioning
