package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// proxyConfig is what `proxy` takes from a configFile. It needs neither a namespace nor trackers.
type proxyConfig struct {
	catalog *provider.ProxyCatalog
	// proofs has the file's signers.
	proofs *proof.Verifier
	// skippedKeys has the keys of the sources without a proxy.
	skippedKeys []string
}

func parseProxyConfig(input io.Reader, _ string) (*proxyConfig, error) {
	file, err := decodeConfigFile(input)
	if err != nil {
		return nil, err
	}
	rotations, err := file.parseRotations()
	if err != nil {
		return nil, err
	}
	sources, feeds, err := file.resolveEntries()
	if err != nil {
		return nil, err
	}
	listed := map[*provider.Source][]map[string]string{}
	for _, feed := range feeds {
		listed[feed.Source] = append(listed[feed.Source], feed.parameters)
	}
	config := &proxyConfig{catalog: &provider.ProxyCatalog{}, proofs: proof.NewVerifier(nil)}
	config.proofs.SetRotations(rotations)
	for index, source := range sources {
		isServed, err := config.catalog.Add(file.Sources[index], listed[source])
		if err != nil {
			return nil, fmt.Errorf("sources[%d]: %w", index, err)
		} else if !isServed {
			config.skippedKeys = append(config.skippedKeys, source.Key)
		}
	}
	if len(config.skippedKeys) == len(sources) {
		return nil, errors.New(`no element of sources has the key "proxy": replace its trust with {"proxy": {"url": URL, "publicKey": KEY}}`)
	}
	return config, nil
}
