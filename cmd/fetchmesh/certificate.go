package main

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"time"
)

// certificateReloadInterval is the least time between two reads of the files.
const certificateReloadInterval = 5 * time.Second

// certificateReloader serves the last valid pair that its files had. It is safe for concurrent use.
type certificateReloader struct {
	certificatePath, keyPath string

	mutex   sync.Mutex
	current *tls.Certificate
	readAt  time.Time
	// lastFailure is the text of the last read's error, so that each is logged once.
	lastFailure string
}

func newCertificateReloader(certificatePath, keyPath string) (*certificateReloader, error) {
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	return &certificateReloader{certificatePath: certificatePath, keyPath: keyPath, current: &certificate, readAt: time.Now()}, err
}

func (r *certificateReloader) getCertificate(now time.Time) *tls.Certificate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.readAt) < certificateReloadInterval {
		return r.current
	}
	r.readAt = now
	certificate, err := tls.LoadX509KeyPair(r.certificatePath, r.keyPath)
	if err != nil {
		if err.Error() != r.lastFailure {
			slog.Warn("--tls-cert and --tls-key are invalid, so the previous certificate stays in use", "error", err)
		}
		r.lastFailure = err.Error()
		return r.current
	}
	if !certificate.Leaf.Equal(r.current.Leaf) {
		slog.Info("certificate reloaded", "expires", certificate.Leaf.NotAfter)
	}
	r.current, r.lastFailure = &certificate, ""
	return r.current
}
