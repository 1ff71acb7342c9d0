// Package accesscontrol implements the writes that change who may call the cluster: roles, certificates and their authorities.
package accesscontrol
