// Number and duration formats.

export const formatPercent = (fraction) => `${(100 * fraction).toFixed(2)}%`;
export const formatCompact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const formatInteger = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;

export function formatDuration(seconds) {
  const [unitSeconds, unit] = [
    [86400, "d"],
    [3600, "h"],
    [60, "min"],
  ].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.round(seconds / unitSeconds)} ${unit}`;
}
