// Package replication keeps each version on three holders, and retrieves it for Get.
//
// Invariant: a version is reported as saved only after three devices have acknowledged that it is in their storage.
package replication
