// The choice of a `.torrent` file in place of a video id.

import { fetchInfohash } from "../api.js";
import { h } from "../dom.js";
import { renderButton, showToast } from "./controls.js";
import { renderError } from "./elements.js";

/** @param {File | undefined} file @param {(videoId: string) => void} useVideoId */
export function readTorrentFile(file, useVideoId) {
  if (file) fetchInfohash(file).then(useVideoId, (error) => showToast(renderError(error)));
}

/** @param {string} name The name of the hidden file input. @param {(videoId: string) => void} useVideoId */
export function renderTorrentPicker(name, useVideoId) {
  // The `form` attribute keeps the input out of the data of an enclosing form.
  const input = h("input", { name, type: "file", accept: ".torrent", hidden: true, form: "none" });
  input.addEventListener("change", () => {
    readTorrentFile(input.files?.[0], useVideoId);
    input.value = "";
  });
  return [renderButton("Torrent file", () => input.click()), input];
}
