#!/usr/bin/env bash
# Builds bifrost-VERSION-TARGET.tar.gz and its checksum for this machine's platform, and checks
# that the binary in the archive runs a cluster outside the checkout.
# Usage: packaging/build-release.sh [OUTPUT_DIRECTORY]   (default: target/archives)
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
target_directory=${CARGO_TARGET_DIR:-$repository/target}
mkdir -p "${1:-$target_directory/archives}"
output_directory=$(cd "${1:-$target_directory/archives}" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

cargo build --profile dist --locked --package bifrost --manifest-path "$repository/Cargo.toml" \
    --target-dir "$target_directory"
binary=$target_directory/dist/bifrost
name=bifrost-$("$binary" --version | cut -d' ' -f2)-$(rustc -vV | sed -n 's/^host: //p')

contents=$work_directory/staging/$name
mkdir -p "$contents/completions"
cp "$binary" "$repository"/{LICENSE,packaging/bifrost.service,crates/bifrost-api/openapi.yaml} "$contents"
cp -R "$repository/docs" "$contents"
# Credits the sources of the text model, whose weights are part of the binary.
cp "$repository/crates/bifrost-text/model/README.md" "$contents/TEXT-MODEL.md"
find "$repository" -maxdepth 1 -name '*.md' -exec cp {} "$contents" \;
strip "$contents/bifrost"
"$binary" completions bash >"$contents/completions/bifrost.bash"
"$binary" completions zsh >"$contents/completions/_bifrost"
"$binary" completions fish >"$contents/completions/bifrost.fish"
tar --create --gzip --owner=0 --group=0 --file "$output_directory/$name.tar.gz" \
    --directory "$work_directory/staging" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")

tar --extract --file "$output_directory/$name.tar.gz" --directory "$work_directory"
(cd "$work_directory" && "./$name/bifrost" cluster --peers 5 --edits 1 >/dev/null)
echo "$output_directory/$name.tar.gz"
