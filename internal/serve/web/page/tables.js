// The tables, with each site's newest partition and watermark, and the outputs that their changes have made stale.

import {h, table} from './dom.js';
import {linkTo, nameOf} from './night.js';
import {bytes, colourOf, count, moment, sentence, span, when} from './words.js';

const lateSites = loaded => (loaded.sites ?? []).filter(site => site.late);

// watermark marks the one that is furthest behind, since a job without a bound reads only that far.
function watermark(night, site, loaded) {
  const now = when(night.now), own = when(site.watermark), others = loaded.sites.filter(other => other !== site).map(other => when(other.watermark));
  if (!own) return loaded.watermark && h('p', {class: 'watermark owed'}, 'no watermark yet');
  const lowest = others.every(other => other >= own) && others.some(other => other > own);
  return h('p', {class: 'watermark', title: `${span(now - own)} ago`}, `complete up to ${moment(own, now, false)}`, lowest && h('b', {}, ' lowest'));
}

function siteCell(night, site, loaded) {
  const age = site.last_load && `${span(when(night.now) - when(site.last_load))} ago`, rows = count(Number(site.rows ?? 0), 'row');
  return h('div', {class: site.late && 'held', title: `${rows}${age ? `; last loaded ${age}` : ''}`},
    h('p', {}, h('i', {class: 'dot', style: `background:${colourOf(night, site.site)}`}), site.site, ' ',
      site.late ? h('b', {}, 'late') : h('span', {class: 'quiet'}, age)),
    h('p', {}, site.newest_partition || rows), watermark(night, site, loaded));
}

function tableRow(night, loaded) {
  return h('div', {class: 'table'}, h('h3', {}, loaded.name),
    h('div', {}, h('div', {class: 'sites'}, loaded.sites?.map(site => siteCell(night, site, loaded))),
      lateSites(loaded).map(site => h('p', {class: 'owed'}, sentence(site.late)))));
}

function madeView(night, made) {
  const row = ({schema, name, owner, rows = 0, bytes: size = 0, partial}) => {
    const whole = schema === 'public' ? name : `${schema}.${name}`, last = night.jobs.find(job => job.listed?.toLowerCase() === whole.toLowerCase());
    return [[last ? h('a', {href: `#${last.id}`}, whole) : whole, partial && h('b', {class: 'owed'}, ' partial')], owner, Number(rows).toLocaleString('en'), bytes(Number(size))];
  };
  return made.length > 0 && h('div', {class: 'scrolls made'}, table(['Made in SQL', 'Owner', 'Rows', 'Size'], made.map(row)));
}

// failure tells why a list is missing or old.
const failure = (answer, what) =>
  answer?.error && h('p', {class: 'quiet'}, `${what} cannot be read${answer.list ? ' just now, so this list is old' : ''}: ${answer.error}`);

export function tablesView(night, tables, made) {
  const all = (tables?.list ?? []).toSorted((a, b) => (lateSites(b).length > 0) - (lateSites(a).length > 0));
  const late = all.filter(loaded => lateSites(loaded).length > 0).length;
  return [
    h('div', {class: 'title'}, h('h2', {}, 'Tables'),
      all.length > 0 && h('span', {class: 'quiet'}, `Each site's newest partition and watermark. ${late ? `A site is late with ${late} of ${count(all.length, 'table')}.` : 'No site is late.'}`)),
    h('div', {class: 'scrolls'}, all.map(loaded => tableRow(night, loaded))),
    tables?.list?.length === 0 && h('p', {class: 'quiet'}, 'No table has been loaded or attached.'),
    madeView(night, made?.list ?? []),
    failure(tables?.error ? tables : made, 'The tables'),
  ];
}

export function staleView(night, stale) {
  const line = job => {
    const named = {id: job.id, name: job.name || job.table};
    return h('p', {}, night.jobs.some(({id}) => id === job.id) ? linkTo(named) : h('b', {}, nameOf(named)),
      ` was made ${span(when(night.now) - when(job.ended))} ago, and ${job.stale_input} has gained or lost rows since it was read.`);
  };
  return [
    h('div', {class: 'title'}, h('h2', {}, 'Stale outputs'),
      stale?.list && h('span', {class: 'quiet'}, stale.list.length ? 'Run these jobs again to bring them up to date.' : 'No output is stale.')),
    h('div', {class: 'scrolls'}, stale?.list?.map(line)),
    failure(stale, 'Stale outputs'),
  ];
}
