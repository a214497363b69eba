// When the night is expected to end, and what sets that time.

import {h, meter} from './dom.js';
import {byCause, linkTo} from './night.js';
import {bytes, count, moment, roughly, when} from './words.js';

// mostNamed keeps a list of 200 jobs, or of their causes, to a line.
const mostNamed = 4;

const between = (all, separator) => all.flatMap((one, i) => (i ? [separator, one] : [one]));

function headline(night, end) {
  const now = when(night.now), ends = night.jobs.map(job => when(job.ended));
  if (end) return [h('b', {}, `Expected to end at ${moment(end, now, end - now < 600)}`), `, in about ${roughly(end - now)}.`];
  if (!ends.every(Boolean)) return h('b', {}, 'No end can be expected yet.');
  return [h('b', {}, 'No job is open.'), ends.length > 0 && ` The last ended at ${moment(Math.max(...ends), now)}.`];
}

function bottleneck({site, to_site: to}) {
  return site && (to ? ` The link from ${site} to ${to} sets the pace.` : ` The slots at ${site} set the pace.`);
}

// progress never rounds up to all of it, since it is shown only while some job is open.
function progress({tonight: {since, jobs, ended, done, ahead}, now}) {
  return h('p', {class: 'progress'},
    jobs > 0 && [meter(done), h('b', {}, `About ${Math.min(99, Math.round(100 * done))}% of the work is done`),
      `: ${ended} of the ${count(jobs, 'job')} since ${moment(when(since), when(now), false)} ${ended === 1 ? 'has' : 'have'} ended. `],
    ahead.slices > 0 && `${bytes(ahead.bytes)} has been shuffled ahead of time, in ${count(ahead.slices, 'slice')}.`);
}

function chainOf(jobs, now, exact) {
  const step = job => h('span', {}, linkTo(job), job.expected && h('span', {class: 'quiet'}, ` ${moment(when(job.expected), now, exact)}`));
  return jobs.length > 0 && h('p', {class: 'chain'}, jobs.length > 1 ? 'The last to end, each after the one before: ' : 'The last to end: ', between(jobs.map(step), ' → '));
}

function leftOut(jobs, all) {
  const causes = byCause(jobs, all).sort((a, b) => b[1].length - a[1].length);
  const line = ([cause, some]) => h('p', {class: 'left-out'}, h('b', {}, `${count(some.length, 'job')} not counted`), ` (${cause}): `,
    between(some.slice(0, mostNamed).map(linkTo), ', '), some.length > mostNamed && ` and ${some.length - mostNamed} more`);
  const others = [...new Set(causes.slice(mostNamed).flatMap(([, some]) => some))];
  return [...causes.slice(0, mostNamed).map(line), others.length > 0 && line(['other causes', others])];
}

export function forecastView(night) {
  const forecast = night.forecast ?? {}, end = when(forecast.end), byID = new Map(night.jobs.map(job => [job.id, job]));
  const jobsOf = ids => (ids ?? []).map(id => byID.get(id)).filter(Boolean);
  return [
    h('p', {class: 'headline'}, headline(night, end), end && bottleneck(forecast),
      forecast.guessed > 0 && h('span', {class: 'quiet'}, ` The work of ${forecast.guessed} of ${count(forecast.jobs, 'job')} is a guess.`)),
    progress(night),
    chainOf(jobsOf(forecast.chain), when(night.now), end - when(night.now) < 600),
    leftOut(jobsOf(forecast.held), night.jobs),
  ];
}
