package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"photostore/internal/base/textfile"
	"photostore/internal/meta/archive"
)

type recoveryKeyCommand struct {
	outputFlags
	File string `arg:"" type:"path" help:"New file for the recovery key. Its public key goes to FILE.pub."`
}

func (c *recoveryKeyCommand) Run() error {
	recoveryKey, publicKey, err := archive.GenerateKeys()
	if err != nil {
		return err
	}
	if err := createKeyFile(c.File, recoveryKey, 0o600); err != nil {
		return err
	}
	if err := createKeyFile(c.File+".pub", publicKey, 0o644); err != nil {
		return errors.Join(err, os.Remove(c.File))
	}
	if c.JSON {
		return printJSON(map[string]string{"file": c.File, "public_key": publicKey})
	}
	fmt.Printf("Wrote the recovery key to %s. Move it off the cluster: no encrypted backup can be read without it.\n",
		c.File)
	fmt.Printf("Next, run `photostore backup --follow --encrypt-to %s.pub DIRECTORY`.\n", c.File)
	return nil
}

// createKeyFile never replaces a file.
func createKeyFile(path, key string, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, key)
	return errors.Join(err, file.Sync(), file.Close())
}

// readKeyFile returns nil and no text for an empty path.
func readKeyFile[Key any](path string, parse func(string) (*Key, error)) (key *Key, text string, err error) {
	if path == "" {
		return nil, "", nil
	}
	if text, err = textfile.ReadFile(path); err != nil {
		return nil, "", err
	}
	var lines []string
	for _, value := range textfile.ListValues(text) {
		lines = append(lines, value.Text)
	}
	text = strings.Join(lines, "\n")
	if key, err = parse(text); err != nil {
		return nil, "", fmt.Errorf("%s: %w", path, err)
	}
	return key, text, nil
}
