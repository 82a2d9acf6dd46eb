// The picture of the transfers behind a peer's credit or debit.

import { createSvgElement } from "../dom.js";
import { formatBytes } from "../format.js";
import { formatPeer } from "./elements.js";

// Dimensions in SVG user units.
const WIDTH = 440;
const ROW_HEIGHT = 58;
const END_WIDTH = 72;
const PATH_WIDTH = 112;
const CHARACTER_WIDTH = 7;
const NODE_HEIGHT = 42;
const MAX_EDGE_WIDTH = 12;
const ARROW_LENGTH = 10;
export const MAX_DRAWN_PATH_COUNT = 8;

/** @param {number} x @param {number} y The center. @param {number} width @param {string[]} lines @param {string} className */
function renderNode(x, y, width, lines, className) {
  const rectangle = {
    x: x - width / 2,
    y: y - NODE_HEIGHT / 2,
    width,
    height: NODE_HEIGHT,
    rx: 9,
  };
  const texts = lines.map((line, index) =>
    createSvgElement("text", { x, y: y + 4 + 16 * (index - (lines.length - 1) / 2) }, line),
  );
  return createSvgElement("g", { class: className }, createSvgElement("rect", rectangle), texts);
}

/** @param {number} x @param {number} y The center. @param {number} edgeWidth @param {boolean} isLeftward */
function renderArrowhead(x, y, edgeWidth, isLeftward) {
  const [tipOffset, halfHeight] = [(isLeftward ? -ARROW_LENGTH : ARROW_LENGTH) / 2, edgeWidth / 2 + 4];
  return createSvgElement("polygon", {
    points: `${x + tipOffset},${y} ${x - tipOffset},${y - halfHeight} ${x - tipOffset},${y + halfHeight}`,
  });
}

/**
 * Draws the assessed peer on the left, this peer on the right, and one row for each path.
 * @param {string} peerId @param {FlowPath[]} allPaths In descending order of flow. @param {"credit" | "debit"} kind
 */
export function renderFlowDiagram(peerId, allPaths, kind) {
  const paths = allPaths.slice(0, MAX_DRAWN_PATH_COUNT);
  const height = paths.length * ROW_HEIGHT + 12;
  const [centerX, centerY] = [WIDTH / 2, height / 2];
  const rows = paths.map((path, index) => {
    const y = 6 + (index + 0.5) * ROW_HEIGHT;
    const strokeWidth = Math.max(2, (MAX_EDGE_WIDTH * path.flow_bytes) / (paths[0].flow_bytes || 1));
    const renderEdge = (/** @type {1 | -1} */ side, /** @type {number} */ byteCount) => {
      const [innerX, outerX] = [centerX + (side * PATH_WIDTH) / 2, centerX + side * (centerX - END_WIDTH)];
      const bendX = innerX + side * 54;
      const curve = `M${innerX} ${y}H${bendX}C${bendX + side * 24} ${y} ${outerX - side * 24} ${centerY} ${outerX} ${centerY}`;
      return [
        createSvgElement("path", { d: curve, "stroke-width": strokeWidth }),
        // The edge between a partner and this peer is always that partner's upload.
        renderArrowhead(innerX + side * 27, y, strokeWidth, kind === "debit" && (side < 0 || !path.via)),
        createSvgElement("text", { x: innerX + side * 27, y: y - strokeWidth / 2 - 6 }, formatBytes(byteCount)),
      ];
    };
    const lines = [
      path.via ? formatPeer(path.via, PATH_WIDTH / CHARACTER_WIDTH) : "direct",
      `counts ${formatBytes(path.flow_bytes)}`,
    ];
    const node = renderNode(centerX, y, PATH_WIDTH, lines, "partner");
    return [
      renderEdge(-1, path.reported_bytes),
      renderEdge(1, path.via ? path.first_hand_bytes : path.reported_bytes),
      path.via ? createSvgElement("a", { href: `#/peers/${path.via}` }, node) : node,
    ];
  });
  return createSvgElement(
    "svg",
    {
      class: `flow ${kind}`,
      viewBox: `0 0 ${WIDTH} ${height}`,
      role: "group",
      "aria-label": `Paths of ${kind}`,
    },
    rows,
    renderNode(END_WIDTH / 2, centerY, END_WIDTH, [formatPeer(peerId, END_WIDTH / CHARACTER_WIDTH)], "end"),
    renderNode(WIDTH - END_WIDTH / 2, centerY, END_WIDTH, ["you"], "end"),
  );
}
