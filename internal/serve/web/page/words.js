// How numbers, times and sites are shown.

function scaled(n, units) {
  const power = Math.max(0, Math.min(units.length - 1, Math.floor(Math.log10(n * 1.001) / 3)));
  const value = n / 1000 ** power;
  return `${value < 9.95 && power > 0 ? value.toFixed(1) : Math.round(value)} ${units[power]}`;
}

export const bytes = n => scaled(n, ['B', 'kB', 'MB', 'GB', 'TB', 'PB']);

export const rate = bytesASecond => scaled(8 * bytesASecond, ['bit/s', 'kbit/s', 'Mbit/s', 'Gbit/s']);

export const count = (n, noun) => `${n.toLocaleString('en')} ${noun}${n === 1 ? '' : 's'}`;

export const percent = share => `${Math.round(100 * share)}%`;

export function span(seconds) {
  const s = Math.round(seconds), minutes = Math.round(seconds / 60);
  if (seconds < 9.95) return `${Math.max(0, seconds).toFixed(1)} s`;
  if (s < 120) return `${s} s`;
  if (minutes >= 48 * 60) return `${Math.round(minutes / 1440)} days`;
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

// roughly is for estimates, which have no tenths.
export const roughly = seconds => span(Math.max(1, Math.round(seconds))).replace('.0', '');

// when is a time from the server, in seconds, or undefined.
export const when = text => text && Date.parse(text) / 1000;

// All times are in UTC, as are partitions' dates and the times in the cluster's messages.
export const clock = (seconds, exact = true) => new Date(seconds * 1000).toISOString().slice(11, exact ? 19 : 16);

const day = 86400;

export const date = seconds => new Date(seconds * 1000).toLocaleDateString('en-GB', {timeZone: 'UTC', day: 'numeric', month: 'short'});

// moment is the clock's time, and also the date unless that is today's.
export function moment(seconds, now, exact = true) {
  if (Math.floor(seconds / day) === Math.floor(now / day)) return clock(seconds, exact);
  const year = Math.abs(seconds - now) > 180 * day ? ` ${new Date(seconds * 1000).getUTCFullYear()}` : '';
  return `${clock(seconds, exact)} on ${date(seconds)}${year}`;
}

export const sentence = text => text && `${text[0].toUpperCase()}${text.slice(1)}.`;

export const sum = (all, value) => all.reduce((total, one) => total + value(one), 0);

// Red is kept for trouble.
const colours = ['#3b7dd8', '#e8912d', '#2fa37c', '#9467cf', '#d56fa8', '#25a9c4', '#a3a635', '#9a6b4f', '#5561b5', '#6e8b74'];

// colourOf gives each site one colour on the whole page.
export function colourOf(night, name) {
  const i = night.sites.findIndex(site => site.name === name);
  return i < 0 ? '#8a93a0' : colours[i % colours.length];
}
