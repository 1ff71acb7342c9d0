// Package provisioning implements the life cycle of users: the writes of an
// identity provider, the people behind subjects, and their suspension.
package provisioning
