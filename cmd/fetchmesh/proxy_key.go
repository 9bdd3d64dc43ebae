package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

const privateKeyBlockType = "PRIVATE KEY"

func newKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Write a new signing key to FILE, and print its public key",
		Long:  "Write a new Ed25519 key to FILE as PKCS #8 in PEM, which only its owner can read, and print the value for proxy.publicKey. FILE must not exist.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			publicKey, err := writeSigningKey(arguments[0])
			if err != nil {
				return newBadInputError(err)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%x\n", publicKey)
			return err
		},
	}
}

func writeSigningKey(path string) (ed25519.PublicKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return publicKey, errors.Join(pem.Encode(file, &pem.Block{Type: privateKeyBlockType, Bytes: encoded}), file.Sync(), file.Close())
}

// readSigningKey has neither the path nor the file's text in an error, because a user may have passed the key itself.
func readSigningKey(path string) (ed25519.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if pathError, ok := errors.AsType[*os.PathError](err); ok {
		return nil, fmt.Errorf("cannot read the file: %w", pathError.Err)
	}
	if block, _ := pem.Decode(bytes.TrimPrefix(text, []byte("\ufeff"))); block != nil && block.Type == privateKeyBlockType {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // An invalid key is nil.
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, errors.New("file has no Ed25519 key as PKCS #8 in PEM, expected one from `fetchmesh proxy keygen`")
}
