import type { FeedParameters } from '../types.ts';

const PLACEHOLDER = /\{(\w+)\}/g;

/** Splits `text` so that the odd elements are the names of its placeholders. */
export function splitTemplate(text: string): string[] {
  return text.split(PLACEHOLDER);
}

export function listPlaceholders(text: string): string[] {
  return splitTemplate(text).filter((_, index) => index % 2 === 1);
}

/** Returns the strings in a JSON value, without the names of members. */
export function listStrings(value: unknown): string[] {
  return typeof value === 'string' ? [value] : typeof value === 'object' && value !== null ? Object.values(value).flatMap(listStrings) : [];
}

/** Replaces each placeholder that has a value in `values`. */
export function expandTemplate(text: string, values: FeedParameters, escape: (value: string) => string = String): string {
  return text.replace(PLACEHOLDER, (placeholder, name: string) => (Object.hasOwn(values, name) ? escape(String(values[name])) : placeholder));
}

/** Percent-encodes every byte but the unreserved characters of RFC 3986. */
export function escapeComponent(text: string): string {
  return encodeURIComponent(text).replace(/[!'()*]/g, (character) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`);
}

type Letter = 'a' | 'b' | 'c' | 'd' | 'e' | 'f' | 'g' | 'h' | 'i' | 'j' | 'k' | 'l' | 'm' | 'n' | 'o' | 'p' | 'q' | 'r' | 's' | 't' | 'u' | 'v' | 'w' | 'x' | 'y' | 'z';
type WordCharacter = Letter | Uppercase<Letter> | `${0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9}` | '_';

/** The name of the placeholder at the start of `Text`, which follows an opening brace. */
type LeadingName<Text, Name extends string = ''> = Text extends `${infer First}${infer Remainder}`
  ? First extends WordCharacter
    ? LeadingName<Remainder, `${Name}${First}`>
    : First extends '}'
      ? Exclude<Name, ''>
      : never
  : never;

type NamesInText<Text, Names = never> = Text extends `${string}{${infer Remainder}` ? NamesInText<Remainder, Names | LeadingName<Remainder>> : Names;

/** The names of the placeholders in the strings of `Value`, or `string` if the compiler does not know all of them. */
export type PlaceholderNames<Value, Ancestors extends unknown[] = []> = Ancestors['length'] extends 8
  ? string
  : Value extends string
    ? string extends Value
      ? string
      : NamesInText<Value>
    : Value extends readonly unknown[]
      ? PlaceholderNames<Value[number], [...Ancestors, unknown]>
      : Value extends object
        ? [keyof Value] extends [never]
          ? string
          : PlaceholderNames<Value[keyof Value], [...Ancestors, unknown]>
        : unknown extends Value
          ? string
          : never;
