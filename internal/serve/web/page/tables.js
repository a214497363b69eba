// The loaded and attached tables, with each site's newest partition, and the outputs that their changes have made stale.

import {h} from './dom.js';
import {linkTo, nameOf} from './night.js';
import {colourOf, count, sentence, span, when} from './words.js';

const lateSites = table => (table.sites ?? []).filter(site => site.late);

function siteCell(night, site) {
  const age = site.last_load && `${span(when(night.now) - when(site.last_load))} ago`, rows = count(Number(site.rows ?? 0), 'row');
  return h('div', {class: site.late && 'held', title: `${rows}${age ? `; last loaded ${age}` : ''}`},
    h('p', {}, h('i', {class: 'dot', style: `background:${colourOf(night, site.site)}`}), site.site, ' ',
      site.late ? h('b', {}, 'late') : h('span', {class: 'quiet'}, age)),
    h('p', {}, site.newest_partition || rows));
}

function tableRow(night, table) {
  return h('div', {class: 'table'}, h('h3', {}, table.name),
    h('div', {}, h('div', {class: 'sites'}, table.sites?.map(site => siteCell(night, site))),
      lateSites(table).map(site => h('p', {class: 'owed'}, sentence(site.late)))));
}

// failure tells why a list is missing or old.
const failure = (answer, what) =>
  answer?.error && h('p', {class: 'quiet'}, `${what} cannot be read${answer.list ? ' just now, so this list is old' : ''}: ${answer.error}`);

export function tablesView(night, tables) {
  const all = (tables?.list ?? []).toSorted((a, b) => (lateSites(b).length > 0) - (lateSites(a).length > 0));
  const late = all.filter(table => lateSites(table).length > 0).length;
  return [
    h('div', {class: 'title'}, h('h2', {}, 'Tables'),
      all.length > 0 && h('span', {class: 'quiet'}, `Each site's newest partition. ${late ? `A site is late with ${late} of ${count(all.length, 'table')}.` : 'No site is late.'}`)),
    h('div', {class: 'scrolls'}, all.map(table => tableRow(night, table))),
    tables?.list?.length === 0 && h('p', {class: 'quiet'}, 'No table has been loaded or attached.'),
    failure(tables, 'The tables'),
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
