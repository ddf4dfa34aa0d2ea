package main

import (
	"errors"
	"reflect"

	"github.com/alecthomas/kong"
)

// decodePath replaces kong's type "path", which takes an empty value for the working directory. An optional flag with
// an environment variable is unset if it is empty, because a template cannot omit the variable.
func decodePath(ctx *kong.DecodeContext, target reflect.Value) error {
	var path string
	if err := ctx.Scan.PopValueInto("path", &path); err != nil {
		return err
	}
	if path == "" && (ctx.Value.Required || len(ctx.Value.Tag.Envs) == 0) {
		return errors.New("the path is empty; give . for the working directory")
	}
	if path != "" && path != "-" {
		path = kong.ExpandPath(path)
	}
	target.SetString(path)
	return nil
}
