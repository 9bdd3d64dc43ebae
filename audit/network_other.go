//go:build !linux

package main

import "errors"

var errNoNamespaces = errors.New("network namespaces need Linux")

func (h *host) runInside(func() error) error { return errNoNamespaces }

func (h *host) createNamespace() error { return errNoNamespaces }

func (h *host) createDevice() error { return errNoNamespaces }
