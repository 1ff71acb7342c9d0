// Package groups implements the writes that change stored groups, their administrators and their members.
package groups
