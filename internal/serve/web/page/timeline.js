// What the night's timeline and a job's have in common: a scale of time, its axis, and bars on it.

import {h} from './dom.js';
import {clock, date} from './words.js';

// A scale places times, in seconds, as percentages of a track.
export const scaleFrom = (start, length) => ({start, length, at: time => Math.max(0, Math.min(100, 100 * (time - start) / length))});

export const stretch = (scale, name, from, to) => h('i', {class: name, style: `left:${scale.at(from)}%;width:${scale.at(to) - scale.at(from)}%`});

// axis has no more labels than fit on a phone. Those that show seconds are wider.
export function axis(scale, now) {
  const steps = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14400, 43200];
  const step = steps.find(s => scale.length / s <= (s < 60 ? 4 : 6)) ?? 86400 * Math.ceil(scale.length / 6 / 86400);
  const ticks = [now && h('b', {style: `left:${scale.at(now)}%`}, 'now')];
  for (let t = Math.ceil(scale.start / step) * step; scale.at(t) < 93; t += step) {
    const clear = scale.at(t) > (step < 60 ? 7 : 4) && !(now && Math.abs(scale.at(t) - scale.at(now)) < 15);
    if (clear) ticks.push(h('span', {style: `left:${scale.at(t)}%`}, t % 86400 ? clock(t, step < 60) : date(t)));
  }
  return h('div', {class: 'row axis'}, h('span', {}), h('span', {class: 'track'}, ticks), h('span', {}));
}

// cells are a row's name, its bars and a few words.
export const cells = (name, bars, words) => [h('span', {class: 'name'}, name), h('span', {class: 'track'}, bars), h('span', {class: 'words'}, words)];
