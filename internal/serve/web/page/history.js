// Where one job's time went, and what it sent. It is drawn from the API's JobStatus.

import {h, legend, meter, table} from './dom.js';
import {axis, cells, scaleFrom, stretch} from './timeline.js';
import {bytes, span, sum, when} from './words.js';

// The API spells a duration as "45.2s".
const seconds = duration => parseFloat(duration ?? '0');

// These waits are the job's own work. The others held it up.
const isWork = wait => ['map', 'link', 'reduce'].includes(wait.cause);

// longestWait is a sentence on what took most of a job's time, unless all was brief.
export function longestWait(status) {
  const [wait] = (status?.waits ?? []).toSorted((a, b) => seconds(b.length) - seconds(a.length));
  return wait && seconds(wait.length) >= 1 && ` It waited ${span(seconds(wait.length))} for ${wait.text}.`;
}

function timeline(job, status, now) {
  const start = when(job.submitted), end = when(job.ended) || now, scale = scaleFrom(start, Math.max(0.1, end - start));
  const row = (kind, name, bars, length) => h('div', {class: `row ${kind}`}, cells(name, bars, span(length)));
  const waitRow = wait =>
    row(isWork(wait) ? 'finished' : 'held', `Waited for ${wait.text}`, stretch(scale, 'past', when(wait.began), when(wait.ended) || end), seconds(wait.length));
  const stageRow = stage => {
    const began = when(stage.began), ended = when(stage.ended) || end, mapped = when(stage.mapped) || ended;
    return row('running', `Stage: ${stage.title}`,
      [stretch(scale, 'past queued', began, mapped), stage.mapped && stretch(scale, 'past', mapped, ended)], ended - began);
  };
  return h('div', {}, h('h4', {}, `Where its ${span(end - start)} went`, seconds(status.cpu) > 0 && `, with ${span(seconds(status.cpu))} of CPU`),
    axis(scale), status.stage_times?.map(stageRow), status.waits?.map(waitRow),
    legend([['queued', 'mapping'], ['running', 'sending and reducing'], ['held', 'held up'], ['finished', 'the slowest part of its work']]));
}

// traffic lists first the links that the job waited for. Those are the slow ones, and so often carry the least.
function traffic(status) {
  const waited = ({from, to}) => (status.waits ?? []).some(wait => wait.cause === 'link' && wait.site === from && wait.to_site === to);
  const links = (status.links ?? []).map(link => ({...link, bytes: Number(link.bytes ?? 0), waited: waited(link)}));
  const most = Math.max(...links.map(link => link.bytes));
  const row = link => [[`${link.from} → ${link.to}`, link.waited && h('b', {class: 'owed'}, ' slow')], [meter(link.bytes / most), bytes(link.bytes)]];
  return h('div', {class: 'traffic'}, links.length > 0 ?
    table(['Link', `Sent ${bytes(sum(links, link => link.bytes))} in all`], links.sort((a, b) => b.waited - a.waited || b.bytes - a.bytes).map(row)) :
    h('p', {class: 'quiet'}, 'It has sent nothing between sites.'));
}

export function historyView(job, status, now) {
  return h('div', {class: 'history'}, (status?.waits || status?.stage_times) && [timeline(job, status, now), traffic(status)]);
}
