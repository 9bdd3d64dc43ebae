const MAX_PATH_COUNT = 4096;

export function splitQuery(url: string): [path: string, query: string] {
  const index = url.search(/[?#]|$/);
  return [url.slice(0, index), url.slice(index)];
}

const toggleSlash = (path: string): string => (path.endsWith('/') ? path.slice(0, -1) : `${path}/`);

/**
 * Remembers the paths that a provider redirects to the same path with or without a trailing slash, so that later requests skip the
 * paid hop. A browser hides whether a redirect is permanent, and any other target may be that of one version, so it is followed each time.
 */
export class RedirectMemory {
  private readonly paths = new Set<string>();

  resolve(url: string): string {
    const [path, query] = splitQuery(url);
    return this.paths.has(path) ? toggleSlash(path) + query : url;
  }

  /** Takes in the response to `resolve(url)`. */
  update(url: string, response: Response): void {
    const [path, query] = splitQuery(url);
    if (this.paths.has(path)) {
      if (response.redirected || [404, 405, 410].includes(response.status)) this.paths.delete(path);
    } else if (response.redirected && response.ok && response.url === new URL(toggleSlash(path) + query, globalThis.location?.href).href) {
      if (this.paths.size >= MAX_PATH_COUNT) this.paths.clear();
      this.paths.add(path);
    }
  }
}
