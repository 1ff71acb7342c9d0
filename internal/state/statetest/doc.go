// Package statetest has the fixture with which the packages under internal/state test their part through a whole Machine.
package statetest
