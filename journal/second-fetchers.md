# second-fetchers
